//! Whole files: what reads like a clean file, and what is refused.

use buttonwood_protocol::{Address, ChainId, TokenList, TokenListing};

use crate::{
    AmountUnit, ColumnNames, DecimalSeparator, EntryOptions, EntryParser, RESULT_COLUMNS, Sheet,
};

const NAMES: ColumnNames = ColumnNames {
    chain: &["destination"],
    address: &["to"],
    token: &["token"],
    amount: &["amount"],
};
const SENDER: Address = Address([2; 20]);
const IGNORED_COLUMNS: [&str; 10] =
    ["gross", "date", "fee", "day", "month", "year", "name", "x", "y", "#"];

/// Returns "CHAIN TOKEN BASE_UNITS" for the first row, or its first error. `@` stands for an address.
/// The defaults are chain 1 and `GOLD`.
fn read_first_row(
    text: &str,
    decimal_separator: Option<DecimalSeparator>,
) -> Result<String, String> {
    let mut tokens = TokenList::default();
    for (token, symbol) in [("0:0", "GOLD"), ("0:75", "TIN"), ("2:10", "ZINC"), ("26:10", "IRON")] {
        let listing =
            TokenListing { token: token.parse().unwrap(), symbol: symbol.into(), decimals: 4 };
        tokens.add_listing(&listing).unwrap();
    }
    let (default_chain, default_token) = (Some(ChainId(1)), "0:0".parse().ok());
    let (sender, ignored_columns) = (Some(SENDER), &IGNORED_COLUMNS.map(String::from));
    let options = EntryOptions {
        default_chain,
        default_token,
        decimal_separator,
        sender,
        ignored_columns,
        reference_column: None,
    };
    let text = text.replace('@', &Address([1; 20]).to_string());
    let sheet = Sheet::parse(text.as_bytes(), NAMES)?;
    let parser = EntryParser::new(&sheet, &tokens, AmountUnit::Tokens, options)?;
    let parser = parser.with_source(ChainId(0)).map_err(|error| format!("{error:?}"))?;
    let row = sheet.iterate_rows().next().unwrap();
    let entry = parser.parse_row(&row).map_err(|errors| errors[0].message.clone())?;
    Ok(format!("{} {} {}", entry.chain, entry.token, entry.amount))
}

#[track_caller]
fn check_readings(cases: &[(&str, &str)]) {
    for (text, expected) in cases {
        assert_eq!(read_first_row(text, None).as_deref(), Ok(*expected), "{text}");
    }
}

#[track_caller]
fn check_refusals(texts: &[&str], cause: &str) {
    for text in texts {
        let result = read_first_row(text, None);
        assert!(result.as_ref().is_err_and(|error| error.contains(cause)), "{text}: {result:?}");
    }
}

#[test]
fn row_numbers_count_titles_and_blank_rows_but_not_line_breaks_in_cells() {
    let text = "\r\nJanuary\r\nAMOUNT;Note; To \r\n\r\n1;\"a\r\nb\";x\r\n;;\r\n\r\n2;;y";
    let utf16 = format!("\u{feff}{text}");
    let utf16 = Vec::from_iter(utf16.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.as_bytes(), &utf16] {
        let sheet = Sheet::parse(bytes, NAMES).unwrap();
        assert_eq!((sheet.columns.amount, sheet.columns.address), (0, 2));
        assert_eq!(Vec::from_iter(sheet.iterate_rows().map(|row| row.number)), [5, 8]);
    }
}

#[test]
fn a_file_that_could_lose_a_row_or_a_column_is_refused() {
    check_refusals(&["", "@,1"], "header row");
    check_refusals(&["to,token\n@,GOLD"], "must name the column \"amount\"");
    check_refusals(&["to,amount\n"], "no rows");
    check_refusals(&["to,amount,Amount\n@,1,2"], "both be the amount");
    let unread_rows =
        ["@,1\nto,amount\n@,1", "@x,1\nto,amount\n@,1", "to,amount,\"a\n@,1,b\"\n@,2"];
    check_refusals(&unread_rows, "row 1 has an address");
    check_refusals(
        &["to,amount,note\n@,1,\"a\n@,2", "to,amount,note\n@,1,\"\n@,2"],
        "unclosed quote",
    );
}

#[test]
fn a_number_that_a_comma_may_have_split_is_refused() {
    let texts = [
        "to,amount\n@,1,250",
        "to,amount,note\n@,1,250.50",
        "to,amount,note\n@,1,250.123456",
        "to,amount,note\n@,1,250 GOLD",
        "to,amount,note\n@,1,250base",
        "to,amount,note\n@,12,50€",
        "to,amount,note\n@,1.250,50",
        "to,amount,note\n@,1,2505,",
        "to,amount,note\n@,1,2505\n@,80",
        "to,amount,invoice,note\n@,1,250,000",
        "to,amount,destination\n@,1,250",
        "to,gross,amount,note\n@,1,250.50,80.00\n@,90,70.00",
    ];
    check_refusals(&texts, "ambiguous");
    check_refusals(&["to,amount,\n@,1,2505"], r#"Unknown([""])"#);
    let point = Some(DecimalSeparator::Point);
    assert!(read_first_row("to,amount,note\n@,1,250", point).is_err());
    assert_eq!(read_first_row("to,amount,note\n@,12,50", point).unwrap(), "1 0:0 120000");
}

#[test]
fn adjacent_numbers_with_one_reading_are_accepted() {
    check_readings(&[
        ("to,amount,invoice\n@,80,1042", "1 0:0 800000"),
        ("to,amount,invoice\n@,80.00,104", "1 0:0 800000"),
        ("to,amount,invoice\n@,\"80\",104", "1 0:0 800000"),
        ("to,amount,invoice\n@,80,\"104\"", "1 0:0 800000"),
        ("to, amount, invoice\n@, 80, 104", "1 0:0 800000"),
        ("to;amount;invoice\n@;80;104", "1 0:0 800000"),
        ("to,amount,date\n@,80,31.01.2027\n@,5", "1 0:0 800000"),
        ("to,amount,note\n@,80,250 Main Street", "1 0:0 800000"),
        ("amount,destination,to\n80,104,@", "104 0:0 800000"),
        ("to,destination,amount,fee\n@,2,100,0.5", "2 0:0 1000000"),
        ("to,amount,note,day,month,year\n@,80,a,1,2", "1 0:0 800000"),
    ]);
}

#[test]
fn a_time_is_only_the_token_with_its_own_hours_and_minutes() {
    let read_token = |text| read_first_row(&format!("to,token,amount\n@,{text},1base"), None);
    for (texts, expected) in [
        (&["0:0", "0:00", "00:00:00", "12:00:00 AM", "gold"][..], "0:0"),
        (&["0:75"], "0:75"),
        (&["'1:15"], "1:15"),
        (&["1:16"], "1:16"),
        (&["2:10"], "2:10"),
    ] {
        for text in texts {
            assert_eq!(read_token(text), Ok(format!("1 {expected} 1")));
        }
    }
    for (texts, cause) in [
        (&["1:15", "01:15:00", "1:15 am"][..], "1:15 or 0:75"),
        (&["02:10:00"], "2:10 or 26:10"),
        (&["01:16:00", "1:07 pm"], "not listed"),
        (&["0:00:30", "24:00 AM"], "not a valid token id"),
    ] {
        for text in texts {
            assert!(read_token(text).unwrap_err().contains(cause), "{text}");
        }
    }
}

#[test]
fn a_chain_may_have_a_zero_fraction() {
    check_readings(&[
        ("destination,to,amount\n9.0,@,1", "9 0:0 10000"),
        ("destination;to;amount\n9,00;@;1", "9 0:0 10000"),
    ]);
    check_refusals(
        &["destination,to,amount\n9.5,@,1", "destination,to,amount\n1.000,@,1"],
        "chain id",
    );
}

#[test]
fn an_unclosed_quote_never_shifts_cells_or_joins_rows() {
    let texts = [
        "amount,note,to\n9000,\"rent,@\n20,\"cleaning\",@",
        "amount;note;to\n9000;\"rent;@\n20;pipe 5\";@",
        "amount,note,to\n9000,\",@\n20,\",@",
        "name,to,amount,note,x,y\na,@,9000,\"rent\n\"b\",@,20",
        "to,note,amount,memo,fee\n@,\"rent,100,\"March\",5",
        "to,amount,note,token\n@,5,\"rent,TIN",
    ];
    check_refusals(&texts, "unclosed quote");
    check_readings(&[
        ("amount,note,to\n1,\"a, \"\"b\"\"\nc\" ,@", "1 0:0 10000"),
        ("amount,note,to\n1,\"Joe\" Smith,\"@\n\"", "1 0:0 10000"),
        ("amount,note,to\n1,pipe 5\",\"\n@\"", "1 0:0 10000"),
    ]);
}

#[test]
fn a_declared_decimal_comma_makes_any_unquoted_fraction_ambiguous() {
    let read_row = |text| read_first_row(text, Some(DecimalSeparator::Comma));
    for text in ["to,amount,invoice\n@,80,1042", "to,gross,amount,invoice\n@,90,50,80000"] {
        assert!(read_row(text).is_err_and(|error| error.contains("ambiguous")), "{text}");
    }
    assert_eq!(read_row("to,amount,invoice\n@,\"80,1042\",7").unwrap(), "1 0:0 801042");
    assert_eq!(read_row("to,amount,invoice\n@,\"80\",1042").unwrap(), "1 0:0 800000");
}

#[test]
fn a_row_of_another_source_or_sender_is_refused() {
    for name in ["source", "Source chain", "source_chain"] {
        let format_file = |cell: &str| format!("{name};to;amount\n{cell};@;1");
        for cell in ["2", "2.0", "chain 2", "0 (main)", "0-2001", "Retail", "@"] {
            check_refusals(&[&format_file(cell)], "is not the paying chain 0");
        }
        for cell in ["0", "0.0", "'0", ""] {
            check_readings(&[(&format_file(cell), "1 0:0 10000")]);
        }
    }
    for name in ["sender", "Sender Address"] {
        let format_file = |cell: &str| format!("{name};to;amount\n{cell};@;1");
        for cell in ["@", "0", "Treasury", &format!("{SENDER} (chain 1)")] {
            check_refusals(&[&format_file(cell)], "is not the paying wallet");
        }
        check_readings(&[(&format_file(&SENDER.to_string()), "1 0:0 10000")]);
    }
    check_refusals(&["source;Source;to;amount\n0;2;@;1"], "is not the paying chain 0");
}

#[test]
fn an_unknown_column_is_refused_whatever_its_name_and_cells() {
    let names = [
        "Paid from",
        "Paid by",
        "Debit account",
        "Department",
        "Paid in",
        "Currency",
        "tokn",
        "Chain ID",
        "Recipient ledger",
        "Notes payable",
        "status",
        "Сеть",
        "€",
        "",
    ];
    let cells =
        ["Retail", "1-2001", "2 (retail)", "2", "0", "WXYZ", "EUR", "TIN", "GOLD", "@", "-"];
    for (name, cell) in names.iter().flat_map(|name| cells.map(|cell| (name, cell))) {
        // Only the last row has a value.
        let texts = [
            format!("{name};to;amount\n;@;1\n{cell};@;2"),
            format!("destination;to;token;amount;{name}\n1;@;GOLD;1\n1;@;GOLD;2;{cell}"),
        ];
        check_refusals(&[&texts[0], &texts[1]], &format!("Unknown([{name:?}])"));
    }
    check_refusals(&["a;to;Fee;b;amount;c\n1;@;1;;1;1"], r#"Unknown(["a", "c"])"#);
}

#[test]
fn memo_ignored_and_empty_columns_are_accepted() {
    for name in
        ["Note", "notes", "MEMO", "Comments", "Description", "Remark", "invoice", " Fee ", "#"]
    {
        for cell in ["2", "TIN", "@", "Treasury"] {
            check_readings(&[(&format!("{name};to;amount\n{cell};@;1"), "1 0:0 10000")]);
        }
    }
    check_readings(&[("Paid from;to;amount;;\n ;@;1;;\n;@;2", "1 0:0 10000")]);
}

#[test]
fn only_the_complete_columns_of_a_results_file_are_accepted() {
    let (names, cells) = (RESULT_COLUMNS.join(";"), "sent;this run;ab;1;2;none");
    for text in [
        format!("row;to;amount;{names}\n2;@;1;{cells}"),
        format!("row;row;to;amount;{names};{names}\n2;2;@;1;{cells};{cells}"),
    ] {
        check_readings(&[(&text, "1 0:0 10000")]);
    }
    let texts = [
        format!("row;to;amount;Paid by;{names}\n2;@;1;Retail;{cells}"),
        "to;amount;status;Paid by\n@;1;;Retail".to_owned(),
    ];
    check_refusals(&[&texts[0], &texts[1]], r#"Unknown(["Paid by"])"#);
}
