//! Bounds the memory of request bodies that clients pause and of responses that they do not read.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::StreamExt;
use parking_lot::Mutex;
use serde::Serialize;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::{BodyMeter, get_bearer_token};
use trackmesh_protocol::keys::SecretHash;

use super::ApiState;

const BUDGET_BYTES: usize = 512 << 20;
/// A token gets more while it holds less than the free part of the budget divided by this. It may
/// always hold one body, so no other token can lock it out.
const FREE_SHARE_DIVISOR: usize = 8;
/// A body up to this size is never refused, so edits always pass. The limit on connections bounds
/// their sum.
const MAX_UNMETERED_BYTES: usize = 16 << 10;

/// The hash of a valid bearer token. All requests without one share `None`.
type TokenKey = Option<[u8; 32]>;

/// Marks the response to a saved write, which no error may replace. Above the token's limit, this
/// short form of its body is sent.
#[derive(Clone)]
pub(super) struct SavedResult(Bytes);

impl SavedResult {
    pub fn new(result: &impl Serialize) -> Extension<Self> {
        Extension(Self(serde_json::to_vec(result).expect("the result is JSON").into()))
    }
}

#[derive(Clone, Default)]
pub(super) struct MemoryBudget(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    token_bytes: HashMap<TokenKey, usize>,
}

/// Returns its bytes to the budget when dropped.
struct Reservation {
    budget: MemoryBudget,
    token: TokenKey,
    reserved_bytes: usize,
}

impl MemoryBudget {
    fn create_reservation(&self, token: TokenKey) -> Reservation {
        Reservation { budget: self.clone(), token, reserved_bytes: 0 }
    }

    /// Returns `bytes`, which count against the budget until the connection drops them.
    fn meter_bytes(&self, token: TokenKey, bytes: Bytes) -> Result<Bytes, Problem> {
        let mut reservation = self.create_reservation(token);
        reservation.resize_to(bytes.len())?;
        Ok(Bytes::from_owner(MeteredBytes { bytes, _reservation: reservation }))
    }
}

impl Reservation {
    /// Never fails for a smaller `byte_count`.
    fn resize_to(&mut self, byte_count: usize) -> Result<(), Problem> {
        let byte_count = if byte_count > MAX_UNMETERED_BYTES { byte_count } else { 0 };
        if byte_count == self.reserved_bytes {
            return Ok(());
        }
        let mut usage = self.budget.0.lock();
        let held_bytes = usage.token_bytes.get(&self.token).copied().unwrap_or(0);
        let limit_bytes = BUDGET_BYTES.saturating_sub(usage.total_bytes) / FREE_SHARE_DIVISOR;
        let holds_other_body = held_bytes > self.reserved_bytes;
        if byte_count > self.reserved_bytes && holds_other_body && held_bytes >= limit_bytes {
            let detail = format!(
                "the token's unfinished requests and unread responses hold {held_bytes} bytes, and \
                 its current limit is {limit_bytes}; finish or close them, and repeat the request"
            );
            return Err(Problem::new(429, "too_much_in_flight", detail));
        }
        usage.total_bytes = usage.total_bytes + byte_count - self.reserved_bytes;
        match held_bytes + byte_count - self.reserved_bytes {
            0 => usage.token_bytes.remove(&self.token),
            held_bytes => usage.token_bytes.insert(self.token, held_bytes),
        };
        self.reserved_bytes = byte_count;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize_to(0).ok();
    }
}

struct MeteredBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for MeteredBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Must run inside compression, which keeps the uncompressed body until it is sent. Handlers
/// authenticate before they read a body, so an invalid token reserves nothing.
pub(super) async fn meter_bodies(
    State((api, budget)): State<(ApiState, MemoryBudget)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let token = select_token_key(request.headers(), |hash| {
        *hash == api.administrator_token_hash
            || api.consensus.read_local(|state| state.find_token(hash).is_some())
    });
    let reservation = Mutex::new(budget.create_reservation(token));
    let meter = BodyMeter(Arc::new(move |byte_count| reservation.lock().resize_to(byte_count)));
    request.extensions_mut().insert(meter.clone());
    let (mut parts, body) = next.run(request).await.into_parts();
    drop(meter);
    let body = if body.size_hint().exact().is_some() {
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        let bytes = bytes.map_err(|error| Problem::new(500, "internal_error", error))?;
        Body::from(match (budget.meter_bytes(token, bytes), parts.extensions.remove()) {
            (Err(_), Some(SavedResult(bytes))) => {
                parts.headers.remove(CONTENT_LENGTH);
                bytes
            }
            (metered, _) => metered?,
        })
    } else {
        // An event above the limit ends its feed, whose reader then reconnects.
        let meter_chunk = move |chunk| budget.meter_bytes(token, chunk).map_err(axum::Error::new);
        Body::from_stream(body.into_data_stream().map(move |chunk| meter_chunk(chunk?)))
    };
    Ok(Response::from_parts(parts, body))
}

fn select_token_key(headers: &HeaderMap, is_valid: impl FnOnce(&SecretHash) -> bool) -> TokenKey {
    Some(get_bearer_token(headers).ok()?.compute_hash()).filter(is_valid).map(|hash| hash.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_tokens_share_the_limit_of_one_token() {
        let budget = MemoryBudget::default();
        let held = Vec::from_iter((0..1000).filter_map(|index| {
            let value = format!("Bearer {index}").parse().unwrap();
            let headers = HeaderMap::from_iter([(axum::http::header::AUTHORIZATION, value)]);
            let mut reservation = budget.create_reservation(select_token_key(&headers, |_| false));
            reservation.resize_to(1 << 20).ok().map(|()| reservation)
        }));
        assert!(held.len() <= (BUDGET_BYTES >> 20) / FREE_SHARE_DIVISOR);
    }

    #[test]
    fn tokens_at_their_limits_leave_room_for_another() {
        let budget = MemoryBudget::default();
        let reserve = |token| {
            let mut reservation = budget.create_reservation(Some([token; 32]));
            reservation.resize_to(1 << 20).ok().map(|()| reservation)
        };
        let held =
            Vec::from_iter((0..50).flat_map(|token| std::iter::from_fn(move || reserve(token))));
        assert!(held.len() <= (BUDGET_BYTES >> 20) + 50);
        assert!(reserve(0).is_none() && reserve(50).is_some());
        drop(held);
        assert!(budget.0.lock().token_bytes.is_empty() && reserve(0).is_some());
    }
}
