//! Extracts every encoded type, service and format constant from the source, private ones included.
//!
//! Borsh encodes by position. So a struct is one line, to which no field can be added, and each enum
//! variant is a line with its tag. Serde decodes by name, so each of its fields is a line.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::parse::{ParseStream, Parser};
use syn::{Attribute, Expr, Field, Fields, Ident, ImplItem, Item, ItemMacro, Token, Type};

use super::{get_repository_root, list_directory, list_files_recursively};

/// No release holds their formats.
const EXCLUDED_CRATES: [&str; 3] = ["bench", "rogue", "simulation"];
const EXCLUDED_MODULES: [&str; 6] =
    ["fuzzing", "model", "next_version", "simulation", "testing", "tests"];
const CONSTANT_TYPES: [&str; 3] = ["FileKind", "PackedTable<", "Table<"];
const CONSTANT_SUFFIXES: [&str; 8] =
    ["_BIT", "_FLAG", "_FORMAT", "_KEY", "_MAGIC", "_PREFIX", "_TAG", "_VERSION"];
/// By crate, the constants and aliases that shape a format, although no encoded type names them.
const OTHER_NAMES: [(&str, &[&str]); 7] = [
    ("archiver", &["BASE_DIRECTORY", "LOG_DIRECTORY", "MAGIC"]),
    ("cli", &["EncryptedSeed"]),
    ("client", &["MAX_BATCH_ROWS"]),
    ("merkle", &["Hash"]),
    ("protocol", &["MAX_EPOCH_CLAIMS", "MAX_EPOCH_REFUNDS", "MAX_OUTFLOW_LIMITS"]),
    (
        "storage",
        &[
            "BATCH_POSTINGS",
            "BLOCK_BYTES",
            "BUCKET_BITS",
            "BUCKET_COUNT",
            "HISTORY_DIVISOR",
            "LOCATION_INDEX_BITS",
            "LOW_ITEM_BITS",
            "MAX_MOVED_ROWS",
            "MAX_PAGE_BATCHES",
            "MIN_PAGE_BATCHES",
            "PAGE_ENTRIES",
            "SEGMENT_ENTRIES",
            "SENDER_BITS",
        ],
    ),
    ("transport", &["ServerHello"]),
];

/// Returns the tokens without the spaces between them, except between two words.
fn format_tokens(tokens: impl ToTokens) -> String {
    let is_word = |character: char| character.is_alphanumeric() || character == '_';
    let mut text = String::new();
    for token in tokens.to_token_stream().to_string().split_whitespace() {
        if text.ends_with(is_word) && token.starts_with(is_word) {
            text.push(' ');
        }
        text.push_str(token);
    }
    text.replace(",>", ">").replace(",)", ")")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    attributes.iter().filter(|it| it.path().is_ident(name)).map(format_tokens).collect()
}

fn format_field(field: &Field, codec: &str) -> String {
    let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
    format!("{}{name}{}", format_attributes(&field.attrs, codec), format_tokens(&field.ty))
}

/// Leaves out the fields that Borsh does not encode.
fn format_fields(fields: &Fields, codec: &str) -> String {
    let fields = fields.iter().map(|field| format_field(field, codec));
    Vec::from_iter(fields.filter(|field| !field.starts_with("#[borsh(skip)]"))).join(", ")
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
}

fn has_derive(attributes: &[Attribute], name: &str) -> bool {
    split_words(&format_attributes(attributes, "derive")).any(|word| word == name)
}

fn parse_calls(input: ParseStream) -> syn::Result<Vec<String>> {
    let request: Ident = input.parse()?;
    let _: (Token![,], Ident) = (input.parse()?, input.parse()?);
    // The reply's variant for the wire follows all calls, so it changes no tag.
    if input.peek(syn::token::Paren) {
        let wire_variant;
        syn::parenthesized!(wire_variant in input);
        wire_variant.step(|_| Ok(((), syn::buffer::Cursor::empty())))?;
    }
    input.parse::<Token![:]>()?;
    let mut lines = Vec::new();
    while !input.is_empty() {
        let (call, _): (Ident, Token![->]) = (input.parse()?, input.parse()?);
        let encoding = format_attributes(&input.call(Attribute::parse_outer)?, "borsh");
        let (output, _): (Type, Token![,]) = (input.parse()?, input.parse()?);
        let (tag, output) = (lines.len(), format_tokens(output));
        lines.push(format!("call {request} {tag:02} {call} -> {encoding}{output}"));
    }
    Ok(lines)
}

fn parse_error_codes(input: ParseStream) -> syn::Result<Vec<String>> {
    let mut lines = Vec::new();
    while !input.is_empty() {
        input.call(Attribute::parse_outer)?;
        let code = format_tokens(input.parse::<Expr>()?);
        let _: (Token![,], Ident, Token![:]) = (input.parse()?, input.parse()?, input.parse()?);
        let (is_retriable, _): (syn::LitBool, Token![;]) = (input.parse()?, input.parse()?);
        let (tag, is_retriable) = (lines.len(), is_retriable.value);
        lines.push(format!("borsh ErrorCode {tag:02} {code} retriable={is_retriable}"));
    }
    Ok(lines)
}

fn parse_newtype(input: ParseStream) -> syn::Result<Vec<String>> {
    input.call(Attribute::parse_outer)?;
    let newtype = format_tokens(input.parse::<Expr>()?);
    let _: (Token![,], Expr, Option<Token![,]>) = (input.parse()?, input.parse()?, input.parse()?);
    Ok(vec![format!("borsh {newtype}")])
}

fn describe_macro(item: &ItemMacro) -> Vec<String> {
    let name = item.ident.as_ref().unwrap_or(&item.mac.path.segments.last().unwrap().ident);
    let parse_invocation = match name.to_string().as_str() {
        "define_calls" => parse_calls,
        "define_error_codes" => parse_error_codes,
        "define_bytes" | "define_number" => parse_newtype,
        _ => {
            let has_encoding = item.mac.tokens.to_string().contains("Borsh");
            assert!(!has_encoding, "the macro {name} defines encodings, but has no parser here");
            return Vec::new();
        }
    };
    match item.ident {
        Some(_) => Vec::new(),
        None => parse_invocation.parse2(item.mac.tokens.clone()).unwrap(),
    }
}

fn describe_item(item: &Item) -> Vec<String> {
    let mut lines = Vec::new();
    match item {
        Item::Struct(item) => {
            let name = &item.ident;
            if has_derive(&item.attrs, "BorshSerialize") {
                lines.push(format!("borsh {name}({})", format_fields(&item.fields, "borsh")));
            }
            if has_derive(&item.attrs, "Deserialize") {
                let options = format_attributes(&item.attrs, "serde");
                let fields = item.fields.iter().map(|field| format_field(field, "serde"));
                lines.extend(fields.map(|field| format!("serde {name}{options} {field}")));
            }
        }
        Item::Enum(item) => {
            let is_released = |variant: &&syn::Variant| {
                !format_attributes(&variant.attrs, "cfg").contains("next-version")
            };
            for (index, variant) in
                item.variants.iter().enumerate().filter(|(_, it)| is_released(it))
            {
                let (name, variant_name) = (&item.ident, &variant.ident);
                if let Some((_, value)) = &variant.discriminant {
                    lines.push(format!("enum {name} {variant_name} = {}", format_tokens(value)));
                }
                if has_derive(&item.attrs, "BorshSerialize") {
                    let fields = format_fields(&variant.fields, "borsh");
                    lines.push(format!("borsh {name} {index:02} {variant_name}({fields})"));
                }
                if has_derive(&item.attrs, "Deserialize") {
                    let options = format_attributes(&item.attrs, "serde")
                        + &format_attributes(&variant.attrs, "serde");
                    let fields = format_fields(&variant.fields, "serde");
                    lines.push(format!("serde {name}{options} {variant_name}({fields})"));
                }
            }
        }
        Item::Impl(item) if item.trait_.as_ref().is_some_and(|it| it.1.is_ident("Service")) => {
            let members = item.items.iter().filter_map(|member| match member {
                ImplItem::Const(it) if it.ident == "ID" => Some(format_tokens(&it.expr)),
                ImplItem::Type(it) => Some(format!("{}={}", it.ident, format_tokens(&it.ty))),
                _ => None,
            });
            let members = Vec::from_iter(members).join(" ");
            lines.push(format!("service {} {members}", format_tokens(&item.self_ty)));
        }
        Item::Macro(item) => lines = describe_macro(item),
        _ => {}
    }
    lines
}

/// Describes a constant or a type alias that is part of a format, or is one of `used_names`.
fn describe_definition(path: &Path, item: &Item, used_names: &BTreeSet<&str>) -> Option<String> {
    match item {
        Item::Const(item) => {
            let (name, value_type) = (item.ident.to_string(), format_tokens(&item.ty));
            let is_frozen = used_names.contains(name.as_str())
                || CONSTANT_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
                || CONSTANT_TYPES.iter().any(|prefix| value_type.starts_with(prefix))
                || path.ends_with("tables.rs") && value_type == "u8";
            is_frozen.then(|| format!("const {name}: {value_type} = {}", format_tokens(&item.expr)))
        }
        Item::Type(item) if used_names.contains(item.ident.to_string().as_str()) => {
            Some(format!("type {} = {}", item.ident, format_tokens(&item.ty)))
        }
        _ => None,
    }
}

fn describe_crate(directory: &Path) -> Vec<String> {
    let mut items = Vec::new();
    for path in list_files_recursively(&directory.join("src")) {
        let module_path = path.strip_prefix(directory).unwrap().with_extension("");
        let is_excluded =
            module_path.iter().any(|it| EXCLUDED_MODULES.iter().any(|name| it == *name));
        if !is_excluded && path.extension().is_some_and(|extension| extension == "rs") {
            let file = syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap();
            items.extend(file.items.into_iter().map(|item| (path.clone(), item)));
        }
    }
    let other_names = OTHER_NAMES.iter().find(|(name, _)| directory.ends_with(name));
    let other_names = other_names.map_or(&[][..], |(_, names)| names).iter().copied();
    let describe_definitions = |lines: &[String]| {
        let used_names =
            lines.iter().flat_map(|line| split_words(line)).chain(other_names.clone()).collect();
        let definitions =
            items.iter().map(|(path, item)| describe_definition(path, item, &used_names));
        [lines.to_vec(), definitions.flatten().collect()].concat()
    };
    let types = Vec::from_iter(items.iter().flat_map(|(_, item)| describe_item(item)));
    // The second pass adds the names that the first one's definitions use.
    describe_definitions(&describe_definitions(&types))
}

/// Each line starts with its crate, so an item can move within that.
pub fn describe_crates() -> Vec<String> {
    let mut lines = Vec::new();
    for directory in list_directory(&get_repository_root().join("crates")) {
        let name = directory.file_name().unwrap().to_str().unwrap();
        if !EXCLUDED_CRATES.contains(&name) {
            lines.extend(describe_crate(&directory).iter().map(|line| format!("{name} {line}")));
        }
    }
    let layouts = syn::parse_file(include_str!("released_layouts.rs")).unwrap().items;
    let structs = layouts.iter().filter(|item| matches!(item, Item::Struct(_)));
    lines.extend(structs.flat_map(describe_item).map(|line| format!("protocol {line}")));
    lines
}
