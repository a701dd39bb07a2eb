//! Reads the ends of a statement's period.

use std::time::Duration;

use buttonwood_client::ErrorCode;
use buttonwood_runtime::Host;
use chrono::{DateTime, NaiveDate, NaiveTime};

use crate::failure::Failure;
use crate::output::format_precise_time;

const NANOSECONDS_PER_MILLISECOND: u32 = 1_000_000;

/// Returns the first booking time that is not before `text`, in milliseconds since 1970.
pub fn parse_time(text: &str) -> Result<u64, String> {
    let text = text.trim();
    let date =
        NaiveDate::parse_from_str(text, "%F").ok().filter(|_| text.len() == "YYYY-MM-DD".len());
    let time = date.map(|date| date.and_time(NaiveTime::MIN).and_utc());
    let time = time.or_else(|| Some(DateTime::parse_from_rfc3339(text).ok()?.to_utc())).ok_or(
        "expected a date such as 2027-01-31, or a time with its offset, such as \
         2027-01-31T08:00:00Z or 2027-01-31T09:00:00+01:00",
    )?;
    let has_fraction = time.timestamp_subsec_nanos() % NANOSECONDS_PER_MILLISECOND > 0;
    let time_ms = u64::try_from(time.timestamp_millis() + i64::from(has_fraction));
    time_ms.map_err(|_| "the time is before 1970".to_owned())
}

/// Refuses a period that is reversed, or that by the local clock does not end within `timeout`.
pub fn check_period(
    from_ms: Option<u64>,
    to_ms: Option<u64>,
    timeout: Duration,
) -> Result<(), Failure> {
    if let Some((from_ms, to_ms)) = from_ms.zip(to_ms).filter(|(from_ms, to_ms)| to_ms <= from_ms) {
        let [from, to] = [from_ms, to_ms].map(format_precise_time);
        let message = format!("--to {to} is not after --from {from}; the period excludes --to");
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let latest_ms = Host::real().get_unix_time_ms() + timeout.as_millis() as u64;
    let Some(end_ms) = to_ms.or(from_ms).filter(|end_ms| *end_ms > latest_ms) else {
        return Ok(());
    };
    let message = format!(
        "the period is incomplete until {}; without --to, a statement ends now",
        format_precise_time(end_ms)
    );
    Err(Failure::from_code(ErrorCode::NotCertified, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_need_an_offset_and_round_up_to_a_millisecond() {
        for (text, expected_ms) in [
            ("1970-01-02", 86_400_000),
            (" 1970-01-02T01:00:00+01:00 ", 86_400_000),
            ("1970-01-01 00:00:01.5Z", 1_500),
            ("1970-01-01T00:00:01.5001Z", 1_501),
        ] {
            assert_eq!(parse_time(text), Ok(expected_ms), "{text}");
        }
        for text in
            ["2027-01-31T08:00:00", "01/02/2027", "27-01-31", "2027-02-30", "1969-12-31", ""]
        {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
