//! The few netlink messages that the firewall needs, so that it needs no `ip` or `nft` program. The
//! numbers are those of `linux/rtnetlink.h` and `linux/netfilter/nf_tables.h`.

use std::io::{self, Read};
use std::net::Ipv4Addr;

use socket2::{Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_ROUTE: i32 = 0;
const NETLINK_NETFILTER: i32 = 12;
const HEADER_BYTES: usize = 16;
const NLMSG_ERROR: u16 = 2;
const NLM_F_REQUEST: u16 = 1;
const NLM_F_CREATE_AND_APPEND: u16 = 0xc00;
const NLA_F_NESTED: u16 = 0x8000;
const RTM_SETLINK: u16 = 19;
const NFNL_MSG_BATCH_BEGIN: u16 = 16;
const NFNL_MSG_BATCH_END: u16 = 17;
const NFNL_SUBSYS_NFTABLES: u8 = 10;
const NFT_MSG_NEWTABLE: u8 = 0;
const NFT_MSG_DELTABLE: u8 = 2;
const NFT_MSG_NEWCHAIN: u8 = 3;
const NFT_MSG_NEWRULE: u8 = 6;
const NFPROTO_IPV4: u8 = 2;
const NFT_REG_VERDICT: u32 = 0;
const NFT_REG_1: u32 = 1;
const NFT_META_MARK: u32 = 3;
const NFT_SOCKET_CGROUPV2: u32 = 3;
const NFT_PAYLOAD_NETWORK_HEADER: u32 = 1;

fn encode_message(kind: u16, flags: u16, body: &[u8]) -> Vec<u8> {
    let (length, flags) = ((HEADER_BYTES + body.len()) as u32, flags | NLM_F_REQUEST);
    [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], body].concat()
}

fn encode_bytes(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

fn encode_number(kind: u16, value: u32) -> Vec<u8> {
    encode_bytes(kind, &value.to_be_bytes())
}

fn encode_text(kind: u16, text: &str) -> Vec<u8> {
    encode_bytes(kind, format!("{text}\0").as_bytes())
}

fn encode_nested(kind: u16, attributes: &[Vec<u8>]) -> Vec<u8> {
    encode_bytes(kind | NLA_F_NESTED, &attributes.concat())
}

/// The kernel handles the messages during the call, and answers only if one fails.
fn send_messages(protocol: i32, messages: &[u8]) -> io::Result<()> {
    let mut socket = Socket::new(AF_NETLINK.into(), Type::RAW, Some(protocol.into()))?;
    socket.send(messages)?;
    socket.set_nonblocking(true)?;
    let mut reply = [0; HEADER_BYTES + 4];
    match socket.read(&mut reply) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
        Ok(_) if reply[4..6] == NLMSG_ERROR.to_ne_bytes() => {
            let code = i32::from_ne_bytes(*reply.last_chunk().expect("it has that many bytes"));
            Err(io::Error::from_raw_os_error(-code))
        }
        result => result.and(Err(io::ErrorKind::InvalidData.into())),
    }
}

pub(super) fn enable_loopback_interface() -> io::Result<()> {
    // The family and type; interface 1; the flag IFF_UP, and that only it changes.
    let body = [0u32, 1, 1, 1].map(u32::to_ne_bytes).concat();
    send_messages(NETLINK_ROUTE, &encode_message(RTM_SETLINK, 0, &body))
}

/// A step of a rule. A comparison that fails ends the rule.
#[derive(Clone, Copy)]
pub(super) enum Step {
    IsFrom(Ipv4Addr),
    IsTo(Ipv4Addr),
    /// The local socket is in the version 2 control group with this level and inode.
    IsInCgroup {
        level: u32,
        id: u64,
    },
    HasMark(u32),
    SetMark(u32),
    Accept,
    Drop,
}

impl Step {
    fn encode(self) -> Vec<u8> {
        let encode_expression = |name, attributes: &[Vec<u8>]| {
            encode_nested(1, &[encode_text(1, name), encode_nested(2, attributes)])
        };
        let encode_numbers = |name, numbers: &[u32]| {
            let attributes = (1..).zip(numbers).map(|(kind, number)| encode_number(kind, *number));
            encode_expression(name, &Vec::from_iter(attributes))
        };
        let compare = |name, load: &[u32], expected: &[u8]| {
            let expected = encode_nested(3, &[encode_bytes(1, expected)]);
            let is_equal = [encode_number(1, NFT_REG_1), encode_number(2, 0), expected];
            [encode_numbers(name, load), encode_expression("cmp", &is_equal)].concat()
        };
        let compare_address = |offset, address: Ipv4Addr| {
            compare(
                "payload",
                &[NFT_REG_1, NFT_PAYLOAD_NETWORK_HEADER, offset, 4],
                &address.octets(),
            )
        };
        let set_register = |register, value| {
            encode_expression(
                "immediate",
                &[encode_number(1, register), encode_nested(2, &[value])],
            )
        };
        let decide =
            |code| set_register(NFT_REG_VERDICT, encode_nested(2, &[encode_number(1, code)]));
        match self {
            Self::IsFrom(address) => compare_address(12, address),
            Self::IsTo(address) => compare_address(16, address),
            Self::IsInCgroup { level, id } => {
                compare("socket", &[NFT_SOCKET_CGROUPV2, NFT_REG_1, level], &id.to_ne_bytes())
            }
            Self::HasMark(mark) => {
                compare("meta", &[NFT_REG_1, NFT_META_MARK], &mark.to_ne_bytes())
            }
            Self::SetMark(mark) => {
                let store = [encode_number(2, NFT_META_MARK), encode_number(3, NFT_REG_1)];
                let load = set_register(NFT_REG_1, encode_bytes(1, &mark.to_ne_bytes()));
                [load, encode_expression("meta", &store)].concat()
            }
            Self::Drop => decide(0),
            Self::Accept => decide(1),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Hook {
    Input = 1,
    Output = 3,
}

/// Applies all `changes` to the IPv4 tables, or none. Each has a message type and its attributes.
fn change_tables(changes: Vec<(u8, Vec<Vec<u8>>)>) -> io::Result<()> {
    let subsystem = [0, 0, 0, NFNL_SUBSYS_NFTABLES];
    let mut batch = encode_message(NFNL_MSG_BATCH_BEGIN, 0, &subsystem);
    for (kind, attributes) in changes {
        let flags = if kind == NFT_MSG_DELTABLE { 0 } else { NLM_F_CREATE_AND_APPEND };
        let body = [vec![NFPROTO_IPV4, 0, 0, 0], attributes.concat()].concat();
        batch.extend(encode_message(
            u16::from_be_bytes([NFNL_SUBSYS_NFTABLES, kind]),
            flags,
            &body,
        ));
    }
    batch.extend(encode_message(NFNL_MSG_BATCH_END, 0, &subsystem));
    send_messages(NETLINK_NETFILTER, &batch)
}

/// Each hook gets a chain with its rules.
pub(super) fn create_table(name: &str, chains: &[(Hook, Vec<Vec<Step>>)]) -> io::Result<()> {
    let table = encode_text(1, name);
    let mut changes = vec![(NFT_MSG_NEWTABLE, vec![table.clone()])];
    for (hook, rules) in chains {
        let chain = format!("hook{}", *hook as u32);
        let hook = encode_nested(4, &[encode_number(1, *hook as u32), encode_number(2, 0)]);
        let attributes =
            vec![table.clone(), encode_text(3, &chain), hook, encode_text(7, "filter")];
        changes.push((NFT_MSG_NEWCHAIN, attributes));
        for steps in rules {
            let steps = encode_nested(4, &Vec::from_iter(steps.iter().copied().map(Step::encode)));
            changes.push((NFT_MSG_NEWRULE, vec![table.clone(), encode_text(2, &chain), steps]));
        }
    }
    change_tables(changes)
}

pub(super) fn delete_table(name: &str) -> io::Result<()> {
    change_tables(vec![(NFT_MSG_DELTABLE, vec![encode_text(1, name)])])
}
