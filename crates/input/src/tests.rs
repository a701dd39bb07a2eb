//! Whole files: what reads like a clean file, and what is refused.

use buttonwood_protocol::{Address, ChainId, TokenList, TokenListing};

use crate::{AmountUnit, ColumnNames, DecimalSeparator, EntryOptions, EntryParser, Sheet};

const NAMES: ColumnNames = ColumnNames {
    chain: &["destination"],
    address: &["to"],
    token: &["token"],
    amount: &["amount"],
};
const SENDER: Address = Address([2; 20]);

/// Returns "CHAIN TOKEN BASE_UNITS" for the first row, or its first error. `@` stands for an address.
/// The defaults are chain 1 and `GOLD`.
fn read_first_row(
    text: &str,
    decimal_separator: Option<DecimalSeparator>,
) -> Result<String, String> {
    read_rows(text, decimal_separator, ChainId(0)).swap_remove(0)
}

/// Returns the result of [`read_first_row`] for each row of a payout from `source`.
fn read_rows(
    text: &str,
    decimal_separator: Option<DecimalSeparator>,
    source: ChainId,
) -> Vec<Result<String, String>> {
    let mut tokens = TokenList::default();
    for (token, symbol) in [("0:0", "GOLD"), ("0:75", "TIN"), ("2:10", "ZINC"), ("26:10", "IRON")] {
        let listing =
            TokenListing { token: token.parse().unwrap(), symbol: symbol.into(), decimals: 4 };
        tokens.add_listing(&listing).unwrap();
    }
    let (default_chain, default_token) = (Some(ChainId(1)), "0:0".parse().ok());
    let options =
        EntryOptions { default_chain, default_token, decimal_separator, sender: Some(SENDER) };
    let text = text.replace('@', &Address([1; 20]).to_string());
    let results = Sheet::parse(text.as_bytes(), NAMES).and_then(|sheet| {
        let parser = EntryParser::new(&sheet, &tokens, AmountUnit::Tokens, options)?
            .with_source(source, [0, 1, 2].map(ChainId));
        let results = sheet.iterate_rows().map(|row| {
            let entry = parser.parse_row(&row).map_err(|errors| errors[0].message.clone())?;
            Ok(format!("{} {} {}", entry.chain, entry.token, entry.amount))
        });
        Ok(results.collect())
    });
    results.unwrap_or_else(|error| vec![Err(error)])
}

fn is_file_accepted(text: &str, source: u32) -> bool {
    read_rows(text, None, ChainId(source)).iter().all(Result::is_ok)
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
        "to,amount,\n@,1,2505",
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
fn a_default_never_overrides_a_column_with_another_name() {
    let texts = [
        "to,amount,Currency\n@,1,EUR",
        "to,amount,tokn\n@,1,TIN",
        "to,Chain ID,note,amount\n@,2,a,1",
        "to,dest,note,amount\n@,two,a,1",
    ];
    check_refusals(&texts, "is not the default");
    check_readings(&[
        ("to,amount,Currency\n@,1,gold", "1 0:0 10000"),
        ("Chain ID,to,amount\n1,@,1", "1 0:0 10000"),
        ("source chain,to,amount\n0,@,1", "1 0:0 10000"),
        ("to,token,amount,Currency\n@,TIN,1,EUR", "1 0:75 10000"),
    ]);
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
fn a_customer_number_that_is_no_registered_chain_is_ignored() {
    for name in ["Sender ID", "payer_id", "Payer number", "Source code", "Ledger account"] {
        check_readings(&[(&format!("{name};destination;to;amount\n48213;1;@;1"), "1 0:0 10000")]);
    }
}

#[test]
fn an_unknown_chain_column_is_compared_with_the_source() {
    for name in ["Debit chain", "Withdrawal chain", "Source ledger", "Ledger", "Home network"] {
        let format_file = |cell: &str| format!("{name};destination;to;amount\n{cell};1;@;1");
        for cell in ["1", "2", "Ledger 2"] {
            check_refusals(&[&format_file(cell)], "is not the paying chain 0");
        }
        check_refusals(&[&format!("{name};to;amount\n1;@;1")], "is not the paying chain 0");
        check_readings(&[(&format_file("0"), "1 0:0 10000")]);
    }
    check_readings(&[
        ("network;to;amount\n1;@;1", "1 0:0 10000"),
        (
            "Recipient network;To chain;Network fee;destination;to;amount\n1;1;2;1;@;1",
            "1 0:0 10000",
        ),
        ("Blockchain address;Source ledger;destination;to;amount\n@;Payroll;1;@;1", "1 0:0 10000"),
    ]);
}

#[test]
fn a_row_of_another_source_or_sender_is_refused() {
    let texts = [
        "source,to,amount\n2,@,1",
        "Source,to,amount\nchain 2,@,1",
        "From Chain ID,to,amount\n2.0,@,1",
        "from,to,amount\n2,@,1",
        "from,to,amount\nChain-2,@,1",
        "Chain (source),to,amount\n2,@,1",
        "chain_from,to,amount\n2,@,1",
        "source_id,to,amount\n2,@,1",
        "Source chain no.,to,amount\n2,@,1",
        "Sending chain (numeric),to,amount\n2,@,1",
        "chain;destination;to;amount\n2;1;@;1",
    ];
    check_refusals(&texts, "is not the paying chain 0");
    check_refusals(
        &[
            "from,to,amount\n@,@,1",
            "Sender wallet ID,to,amount\n@,@,1",
            "Sender Address,to,amount\n@,@,1",
        ],
        "paying wallet",
    );
    check_readings(&[
        ("source,to,amount\n0,@,1", "1 0:0 10000"),
        (
            "destination;original chain fee;sender ref;source;to;amount\n1;5;7;chain 0;@;1",
            "1 0:0 10000",
        ),
        ("source,to,amount\n,@,1", "1 0:0 10000"),
        (&format!("source,to,amount\n{SENDER},@,1"), "1 0:0 10000"),
        ("from;sender;resource;to;amount\n2027-01-01;Ann;7;@;1", "1 0:0 10000"),
    ]);
}

#[test]
fn a_contradicting_cell_is_refused_under_any_header() {
    let other_wallet = Address([3; 20]).to_string();
    let labelled_wallet = format!("Treasury ({other_wallet})");
    for name in ["Debit account", "Paid by", "Recipient ledger", "Customer shard", "Сеть", "x", ""]
    {
        for cell in [&other_wallet, &labelled_wallet, "2", "2.0", "Chain 2", "tin", "0:75"] {
            let explicit = format!("{name};destination;to;token;amount\n{cell};1;@;GOLD;1");
            check_refusals(&[&explicit, &format!("{name};to;amount\n{cell};@;1")], "in the column");
        }
    }
    check_refusals(&["Ziel;to;amount\n2;@;1\n-;@;1\n-;@;1\n99;@;1"], "in the column");
    check_refusals(&["Moneda;to;amount\nEUR;@;1", "x;to;amount\n0:7;@;1"], "the row's token");
}

#[test]
fn a_cell_under_an_unknown_header_must_agree_with_each_reading() {
    check_refusals(&["Kette;to;amount\n0;@;1"], "is not the destination 1");
    check_refusals(&["Kette;to;amount\n1;@;1"], "is not the paying chain 0");
    check_refusals(&["Konto;to;amount\n@;@;1"], "is not the paying wallet");
    let text = format!("Kette;Konto;Moneda;destination;to;amount\n0;{SENDER};GOLD;1;@;1");
    check_readings(&[(&text, "1 0:0 10000")]);
}

#[test]
fn a_destination_column_is_compared_with_the_destination() {
    for name in ["dst_chain_id", "Deposit network", "Customer chain", "To wallet chain", "toLedger"]
    {
        check_readings(&[(&format!("{name};to;amount\n1;@;1"), "1 0:0 10000")]);
        let text = format!("{name};destination;to;amount\n0;1;@;1");
        check_refusals(&[&text], "is not the destination 1");
    }
}

#[test]
fn ordinary_extra_columns_are_ignored() {
    let other_wallet = Address([3; 20]);
    for text in [
        "#;row;Invoice no.;employeeId;Hours;Name;to;token;amount\n2;2;2;2;2;Tin;@;GOLD;1",
        "Rechnung;to;amount\n2;@;1\n3;@;1\n4;@;1",
        "Rechnung;Datum;to;amount\nINV-2;2.1.2027;@;1",
        ";to;amount\n0;@;1\n1;@;1",
        &format!("Memo;Note: floor;to;amount\nrefund for {other_wallet};2;@;1"),
    ] {
        check_readings(&[(text, "1 0:0 10000")]);
    }
}

#[test]
fn a_file_for_two_paying_chains_is_refused_for_both_under_any_header_and_label() {
    let names = [
        "From",
        "Paid from",
        "Charge to",
        "To charge",
        "Bill to chain",
        "Credit line",
        "Deposit network",
        "Receiving office",
        "Network",
        "Belastung",
        "",
    ];
    let labels = [
        "N",
        "N.00",
        "N (retail)",
        "retail (N)",
        "EU-N",
        "cN",
        "0xN",
        "B2B N",
        "N / 2027",
        "'N",
        "N-4711",
        "4711/N",
        "N:4711",
        "N-10-4711",
        "N:$",
        "$ (chain N)",
    ];
    for (name, label) in names.iter().flat_map(|name| labels.map(|label| (name, label))) {
        for chains in [[0, 1], [2, 1]] {
            let cells = chains.map(|chain| label.replace('N', &chain.to_string()));
            let cells = cells.map(|cell| cell.replace('$', &SENDER.to_string()));
            // A local payment's destination equals its source.
            let rows = [0, 1].map(|index| format!("{};{};@;1", chains[index], cells[index]));
            let text = format!("destination;{name};to;amount\n{}", rows.join("\n"));
            assert_eq!(chains.map(|source| is_file_accepted(&text, source)), [false; 2], "{text}");
        }
    }
}

#[test]
fn a_file_for_one_other_paying_chain_is_refused() {
    let texts = [
        "From;destination;to;amount\n1 (retail);1;@;1",
        "Paid from;destination;to;amount\nretail (1);1;@;1",
        "Charge to;destination;to;amount\n1;1;@;1",
        &format!("Source chain;destination;to;amount\n{SENDER} (chain 1);1;@;1"),
    ];
    assert!(is_file_accepted(texts[3], 1));
    check_refusals(&texts, "is not the paying chain 0");
}

#[test]
fn a_column_that_has_the_default_token_holds_no_other_text() {
    assert!(!is_file_accepted("Moneda;to;amount\nGOLD;@;1\nPesos;@;1", 0));
    assert!(is_file_accepted("Moneda;to;amount\nGOLD;@;1\n;@;1\n0:0;@;1", 0));
}

#[test]
fn flags_codes_times_and_amounts_in_other_columns_are_accepted() {
    let columns = [
        ("Approved", ["TRUE", "YES"]),
        ("Title", ["CEO", "LEE"]),
        ("Start", ["9:30", "17:45"]),
        ("Deductions", ["0.00", "12.50"]),
        ("Pay date", ["1 Jan 2027", "2 Jan 2027"]),
        ("Eintritt", ["01/02/2027", "2027-01-01"]),
        ("Monat", ["01/2027", "2027-02"]),
        ("Beginn", ["1-2-27", "1:30"]),
        ("Recipient network", ["1", "1"]),
    ];
    for (name, [first, second]) in columns {
        let text = format!("{name};to;amount\n{first};@;1\n{second};@;1");
        assert!(is_file_accepted(&text, 0) && is_file_accepted(&text, 1), "{text}");
    }
    assert!(is_file_accepted("Overtime;token;to;amount\n0:00;TIN;@;1", 0));
    assert!(is_file_accepted("To chain;destination;to;amount\n0;0;@;1\n1;1;@;1", 0));
}

#[test]
fn an_unlisted_currency_contradicts_the_default_token() {
    let build_file = |(name, code)| format!("{name};to;amount\n{code};@;1");
    let cases = [
        ("Cur", "AED"),
        ("Währung", "AED"),
        ("Waluta", "THB"),
        ("", "XAU"),
        ("Paid in", "DAI"),
        ("Cur", "WXYZ"),
        ("WÄHRUNG", "XYZ"),
        ("Payout cur.", "XYZ"),
    ];
    for text in cases.map(build_file) {
        check_refusals(&[&text], "is not the row's token 0:0");
    }
    assert!(is_file_accepted(&build_file(("Cur", "GOLD")), 0));
}

/// Expected failure. Delete `should_panic` with the fix.
#[test]
#[should_panic(expected = "chains 0 and 2 both pay every row")]
fn known_issue_l26_payers_that_are_named_only_in_words_are_refused() {
    let text = "Paid from;to;amount\nRetail;@;1\nTreasury;@;2";
    let is_paid_twice = is_file_accepted(text, 0) && is_file_accepted(text, 2);
    assert!(!is_paid_twice, "chains 0 and 2 both pay every row");
}

/// Expected failure. Delete `should_panic` with the fix.
#[test]
#[should_panic(expected = "the row is paid in the default token")]
fn known_issue_l32_an_unknown_currency_under_an_unknown_header_is_refused() {
    let is_accepted = is_file_accepted("Paid in;to;amount\nWXYZ;@;1", 0);
    assert!(!is_accepted, "the row is paid in the default token");
}
