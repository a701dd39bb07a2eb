//! Describes what users' programs call: the protobuf API with its JSON names, and the command line.

use protox::prost_reflect::Kind;

use super::{get_repository_root, list_files_recursively};
use crate::harness::run;

/// Returns one line for each method, field and enum value.
pub fn describe_api() -> Vec<String> {
    let directory = get_repository_root().join("crates/api/proto");
    let mut compiler = protox::Compiler::new([&directory]).unwrap();
    let pool = compiler.open_files(list_files_recursively(&directory)).unwrap().descriptor_pool();
    let mut lines = Vec::new();
    for method in pool.services().flat_map(|service| Vec::from_iter(service.methods())) {
        let [input, output] = [
            (method.is_client_streaming(), method.input()),
            (method.is_server_streaming(), method.output()),
        ]
        .map(|(is_stream, it)| format!("{}{}", if is_stream { "stream " } else { "" }, it.name()));
        lines.push(format!("api rpc {}({input}) -> {output}", method.full_name()));
    }
    for field in pool.all_messages().flat_map(|message| Vec::from_iter(message.fields())) {
        let label = match (field.is_list(), field.supports_presence()) {
            (true, _) => "repeated",
            (_, true) => "optional",
            _ => "implicit",
        };
        let kind: Kind = field.kind();
        let (name, number, json_name) = (field.full_name(), field.number(), field.json_name());
        lines.push(format!("api field {name} = {number} {label} {kind:?} json={json_name}"));
    }
    for enumeration in pool.all_enums() {
        let name = enumeration.full_name();
        let values = enumeration.values();
        lines.extend(values.map(|it| format!("api enum {name} {} = {}", it.name(), it.number())));
    }
    lines
}

/// Returns one line for each command and each of its long options, as `--help` lists them.
pub fn describe_commands() -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let (mut lines, mut pending) = (Vec::new(), vec![String::new()]);
    let mut global_options = Vec::new();
    while let Some(command) = pending.pop() {
        let help = run(directory.path(), &format!("{command}--help")).expect_text();
        let commands = help.lines().skip_while(|line| *line != "Commands:").skip(1);
        let commands = commands.take_while(|line| !line.is_empty());
        let names = commands.filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
        let names = names.filter(|name| !["", "help"].contains(name));
        pending.extend(names.map(|name| format!("{command}{name} ")));
        // An option's name starts in column 6, after its optional short form.
        let options =
            help.lines().filter_map(|line| line.get(6..)?.strip_prefix("--")?.split(' ').next());
        let options = options.map(str::to_owned).filter(|name| !global_options.contains(name));
        let options = Vec::from_iter(options);
        lines.push(format!("command buttonwood {command}").trim_end().to_owned());
        lines.extend(options.iter().map(|name| format!("command buttonwood {command}--{name}")));
        if command.is_empty() {
            global_options = options;
        }
    }
    lines
}
