//! Converts signed wallet operations from and to their request messages.

use buffa::EnumValue;
use buttonwood_messages::ApiError;
use buttonwood_protocol::limits::{MAX_RECORD_CHANGES, MAX_WITHDRAWAL_OUTPUTS};
use buttonwood_protocol::{
    Action, ClaimMode, Operation, Output, OutputTerms, SignedOperation, TokenOperation,
};

use crate::field::{
    check_length, decode_field, describe_reference, nest_error, parse_address, parse_amount,
    parse_chain, parse_reference, parse_text, refuse_field, require_field,
};
use crate::proto;
use crate::returns::{describe_wallet_state, parse_output_terms, parse_wallet_state};
use crate::wallet_record::{describe_guard, parse_guard};
use crate::wallet_signature::{describe_signature, parse_signature};

pub(crate) fn describe_claim_mode(claim_mode: ClaimMode) -> EnumValue<proto::ClaimMode> {
    match claim_mode {
        ClaimMode::Automatic => proto::ClaimMode::CLAIM_MODE_AUTOMATIC.into(),
        ClaimMode::Manual => proto::ClaimMode::CLAIM_MODE_MANUAL.into(),
    }
}

pub(crate) fn parse_claim_mode(value: EnumValue<proto::ClaimMode>) -> Result<ClaimMode, ApiError> {
    match value.as_known() {
        Some(proto::ClaimMode::CLAIM_MODE_AUTOMATIC) => Ok(ClaimMode::Automatic),
        Some(proto::ClaimMode::CLAIM_MODE_MANUAL) => Ok(ClaimMode::Manual),
        _ => Err(refuse_field("claim_mode", "expected CLAIM_MODE_AUTOMATIC or CLAIM_MODE_MANUAL")),
    }
}

fn parse_output(output: &proto::Output) -> Result<Output, ApiError> {
    Ok(Output {
        destination: parse_chain("destination", output.destination)?,
        recipient: parse_address("recipient", &output.recipient)?,
        token: parse_text("token", &output.token)?,
        amount: parse_amount("amount", &output.amount)?,
        claim_mode: parse_claim_mode(output.claim_mode)?,
        reference: parse_reference("reference", &output.reference)?,
        terms: parse_output_terms(output)?,
    })
}

/// Parses a request type from the four fields that all operations have, and its own action
/// and guard.
macro_rules! define_parser {
    ($type:ty, |$request:ident| $action:expr) => {
        define_parser!($type, |$request| $action, None);
    };
    ($type:ty, |$request:ident| $action:expr, $guard:expr) => {
        impl TryFrom<&$type> for SignedOperation {
            type Error = ApiError;

            fn try_from($request: &$type) -> Result<Self, ApiError> {
                let operation = Operation {
                    chain: parse_chain("chain", $request.chain)?,
                    transfer_id: parse_text("transfer_id", &$request.transfer_id)?,
                    valid_until_ms: require_field("valid_until_ms", $request.valid_until_ms)?,
                    guard: $guard.map(parse_guard).transpose()?,
                    action: $action,
                };
                let (signer, signature) = parse_signature($request.signature.as_option())?;
                Ok(Self { signer, operation, signature })
            }
        }
    };
}

define_parser!(
    proto::WithdrawRequest,
    |request| {
        check_length("outputs", request.outputs.len(), MAX_WITHDRAWAL_OUTPUTS)?;
        let outputs = request.outputs.iter().enumerate().map(|(index, output)| {
            parse_output(output)
                .map_err(|error| nest_error(format_args!("outputs[{index}]"), error))
        });
        Action::Withdraw { outputs: outputs.collect::<Result<_, _>>()? }
    },
    request.guard.as_option()
);

define_parser!(
    proto::TransferRequest,
    |request| Action::new_transfer(
        parse_address("recipient", &request.recipient)?,
        parse_text("token", &request.token)?,
        parse_amount("amount", &request.amount)?,
        parse_reference("reference", &request.reference)?,
    ),
    request.guard.as_option()
);

define_parser!(proto::SetRecordsRequest, |request| {
    check_length("changes", request.changes.len(), MAX_RECORD_CHANGES)?;
    let changes = request.changes.iter().enumerate().map(|(index, change)| {
        change.try_into().map_err(|error| nest_error(format_args!("changes[{index}]"), error))
    });
    let held_token = parse_text("held_token", &request.held_token)?;
    Action::SetRecords { held_token, changes: changes.collect::<Result<_, _>>()? }
});

define_parser!(proto::SetTokenAuthorityRequest, |request| Action::SetTokenAuthority {
    authority: parse_address("authority", &request.authority)?,
});

define_parser!(proto::SetWalletRequest, |request| Action::SetWallet {
    wallet: parse_address("wallet", &request.wallet)?,
    state: parse_wallet_state("state", request.state)?,
});

define_parser!(proto::RequireOpenWalletsRequest, |request| Action::RequireOpenWallets {
    is_required: require_field("required", request.required)?,
});

define_parser!(proto::CreateTokenRequest, |request| Action::Issue {
    recipient: parse_address("recipient", &request.recipient)?,
    operation: TokenOperation::Create {
        index: require_field("token_index", request.token_index)?,
        amount: parse_amount("amount", &request.amount)?,
        cap: parse_amount("supply_cap", &request.supply_cap)?,
    },
});

define_parser!(proto::MintTokenRequest, |request| Action::Issue {
    recipient: parse_address("recipient", &request.recipient)?,
    operation: TokenOperation::Mint {
        index: require_field("token_index", request.token_index)?,
        amount: parse_amount("amount", &request.amount)?,
    },
});

impl TryFrom<&proto::Operation> for SignedOperation {
    type Error = ApiError;

    fn try_from(operation: &proto::Operation) -> Result<Self, ApiError> {
        let encoded = &operation.encoded;
        let mut forms = [
            (!encoded.is_empty()).then(|| decode_field("encoded", encoded)),
            operation.withdraw.as_option().map(Self::try_from),
            operation.transfer.as_option().map(Self::try_from),
            operation.create_token.as_option().map(Self::try_from),
            operation.mint_token.as_option().map(Self::try_from),
            operation.set_records.as_option().map(Self::try_from),
            operation.set_token_authority.as_option().map(Self::try_from),
            operation.set_wallet.as_option().map(Self::try_from),
            operation.require_open_wallets.as_option().map(Self::try_from),
        ]
        .into_iter()
        .flatten();
        match (forms.next(), forms.next()) {
            (Some(result), None) => result,
            _ => Err(refuse_field(
                "operation",
                "expected exactly one of encoded, withdraw, transfer, create_token, mint_token, \
                 set_records, set_token_authority, set_wallet and require_open_wallets",
            )),
        }
    }
}

impl From<&Output> for proto::Output {
    fn from(output: &Output) -> Self {
        Self {
            destination: Some(output.destination.0),
            recipient: output.recipient.to_string(),
            token: output.token.to_string(),
            amount: output.amount.to_string(),
            claim_mode: describe_claim_mode(output.claim_mode),
            reference: describe_reference(output.reference.as_ref()),
            returnable: output.terms.is_returnable(),
            lifetime_seconds: output.terms.get_lifetime_seconds(),
            sweep: output.terms == OutputTerms::Sweep,
        }
    }
}

impl From<&SignedOperation> for proto::Operation {
    /// Returns the readable form.
    fn from(signed: &SignedOperation) -> Self {
        let signature = describe_signature(&signed.signer, &signed.signature);
        macro_rules! build_operation {
            ($kind:ident: $type:ident { $($field:ident: $value:expr,)* }) => {{
                let request = proto::$type {
                    chain: Some(signed.operation.chain.0),
                    transfer_id: signed.operation.transfer_id.to_string(),
                    valid_until_ms: Some(signed.operation.valid_until_ms),
                    signature: signature.into(),
                    $($field: $value,)*
                };
                Self { $kind: request.into(), ..Self::default() }
            }};
        }
        let guard = describe_guard(signed.operation.guard.as_deref());
        match &signed.operation.action {
            Action::Withdraw { outputs } => build_operation!(withdraw: WithdrawRequest {
                outputs: outputs.iter().map(Into::into).collect(),
                guard: guard.into(),
            }),
            Action::Transfer { recipient, token, amount }
            | Action::TransferWithReference { recipient, token, amount, .. } => {
                build_operation!(transfer: TransferRequest {
                    recipient: recipient.to_string(),
                    token: token.to_string(),
                    amount: amount.to_string(),
                    reference: describe_reference(signed.operation.action.get_local_reference()),
                    guard: guard.into(),
                })
            }
            Action::SetRecords { held_token, changes } => {
                build_operation!(set_records: SetRecordsRequest {
                    held_token: held_token.to_string(),
                    changes: changes.iter().map(Into::into).collect(),
                })
            }
            Action::SetTokenAuthority { authority } => {
                build_operation!(set_token_authority: SetTokenAuthorityRequest {
                                    authority: authority.to_string(),
                })
            }
            Action::SetWallet { wallet, state } => build_operation!(set_wallet: SetWalletRequest {
                wallet: wallet.to_string(),
                state: describe_wallet_state(*state),
            }),
            Action::RequireOpenWallets { is_required } => {
                build_operation!(require_open_wallets: RequireOpenWalletsRequest {
                    required: Some(*is_required),
                })
            }
            Action::Issue { recipient, operation } => match operation {
                TokenOperation::Create { index, amount, cap } => {
                    build_operation!(create_token: CreateTokenRequest {
                        recipient: recipient.to_string(),
                        token_index: Some(*index),
                        amount: amount.to_string(),
                        supply_cap: cap.to_string(),
                    })
                }
                TokenOperation::Mint { index, amount } => {
                    build_operation!(mint_token: MintTokenRequest {
                        recipient: recipient.to_string(),
                        token_index: Some(*index),
                        amount: amount.to_string(),
                    })
                }
            },
        }
    }
}
