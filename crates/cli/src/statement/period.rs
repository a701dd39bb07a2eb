//! Reads the ends of a statement's period.

use std::time::Duration;

use buttonwood_client::ErrorCode;
use buttonwood_runtime::Host;
use chrono::{DateTime, FixedOffset, NaiveDate, NaiveTime, SecondsFormat};

use crate::failure::Failure;
use crate::output::format_precise_time;

const NANOSECONDS_PER_MILLISECOND: u32 = 1_000_000;

#[derive(Clone, Copy)]
pub struct PeriodBound {
    /// The first booking time that is not before the given time, in milliseconds since 1970.
    pub time_ms: u64,
    pub utc_offset: FixedOffset,
}

/// Importers take the first ten characters for the date, so it must be that of the user's day.
pub fn format_local_time(time_ms: u64, utc_offset: Option<FixedOffset>) -> String {
    let time = i64::try_from(time_ms).ok().and_then(DateTime::from_timestamp_millis);
    match time.zip(utc_offset) {
        Some((time, offset)) => {
            time.with_timezone(&offset).to_rfc3339_opts(SecondsFormat::Millis, true)
        }
        None => format_precise_time(time_ms),
    }
}

pub fn parse_time(text: &str) -> Result<PeriodBound, String> {
    let text = text.trim();
    let date =
        NaiveDate::parse_from_str(text, "%F").ok().filter(|_| text.len() == "YYYY-MM-DD".len());
    let time = date.map(|date| date.and_time(NaiveTime::MIN).and_utc().fixed_offset());
    let time = time.or_else(|| DateTime::parse_from_rfc3339(text).ok()).ok_or(
        "expected a date such as 2027-01-31, or a time with its offset, such as \
         2027-01-31T08:00:00Z or 2027-01-31T09:00:00+01:00",
    )?;
    let has_fraction = time.timestamp_subsec_nanos() % NANOSECONDS_PER_MILLISECOND > 0;
    let time_ms = u64::try_from(time.timestamp_millis() + i64::from(has_fraction));
    let time_ms = time_ms.map_err(|_| "the time is before 1970")?;
    Ok(PeriodBound { time_ms, utc_offset: *time.offset() })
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
    fn a_time_is_formatted_in_the_offset_of_the_period() {
        for text in [
            "2027-01-11T00:00:00.000+13:00",
            "2027-01-10T23:59:59.999-12:00",
            "2027-01-11T00:00:00.000Z",
        ] {
            let PeriodBound { time_ms, utc_offset } = parse_time(text).unwrap();
            assert_eq!(format_local_time(time_ms, Some(utc_offset)), text);
        }
    }

    #[test]
    fn times_need_an_offset_and_round_up_to_a_millisecond() {
        for (text, expected_ms) in [
            ("1970-01-02", 86_400_000),
            (" 1970-01-02T01:00:00+01:00 ", 86_400_000),
            ("1970-01-01 00:00:01.5Z", 1_500),
            ("1970-01-01T00:00:01.5001Z", 1_501),
        ] {
            assert_eq!(parse_time(text).map(|it| it.time_ms), Ok(expected_ms), "{text}");
        }
        for text in
            ["2027-01-31T08:00:00", "01/02/2027", "27-01-31", "2027-02-30", "1969-12-31", ""]
        {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
