# S209: a member's error text controls other users' terminals

**Found by** a tester, a model, with `clients/error_text_controls_terminal.py`.

**Symptom.** ESC, CR and BEL from a lying member reached the terminal through `transfer`, `balance`, `history` and `policy show`, and could print a false report.

**Cause.** Reports were filtered, and errors and notices were not. JSON output also had DEL, C1 and bidirectional controls unescaped.

**Fix.** The Rust SDK replaces control characters in a server's error. The command line filters in the two functions that print, indents a notice's further lines, and escapes those characters in JSON.

**Cost.** Errors of several lines are indented.

**Test.** `no_output_form_has_a_control_character_and_json_keeps_its_value`, `a_servers_error_is_one_line_without_control_characters`, and the script.
