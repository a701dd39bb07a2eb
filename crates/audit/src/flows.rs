//! Counts and sums of transfers.

use std::collections::BTreeMap;
use std::io;
use std::ops::AddAssign;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Amount, ChainId, Exit, TokenId};

/// Base units. Tokens circulate, so a sum of transfers can pass 2^128; 2^64 transfers stay below 2^192.
pub type Total = ethnum::I256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Flow {
    pub count: u64,
    #[borsh(serialize_with = "encode_total", deserialize_with = "decode_total")]
    pub amount: Total,
}

/// By the other chain and the token.
pub(crate) type Flows = BTreeMap<(ChainId, TokenId), Flow>;

fn encode_total(total: &Total, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(&total.to_le_bytes())
}

fn decode_total(reader: &mut impl io::Read) -> io::Result<Total> {
    BorshDeserialize::deserialize_reader(reader).map(Total::from_le_bytes)
}

pub(crate) fn widen_amount(amount: Amount) -> Total {
    amount.0.into()
}

impl AddAssign for Flow {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.amount += other.amount;
    }
}

pub(crate) fn sum_exits<K: Ord>(exits: &[Exit], get_key: impl Fn(&Exit) -> K) -> BTreeMap<K, Flow> {
    let mut flows = BTreeMap::<K, Flow>::new();
    for exit in exits {
        let amount = widen_amount(exit.payment.amount);
        *flows.entry(get_key(exit)).or_default() += Flow { count: 1, amount };
    }
    flows
}
