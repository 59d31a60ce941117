//! The CPU roofline: decrypts each datagram and encrypts it again for each child.
//!
//! It has trackmesh's cipher, datagram size and offloads, and none of its protocol. All hosts share
//! one constant key, so it provides no security.

use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::time::Duration;

use anyhow::Context;
use bytes::{Buf, BufMut};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use tokio::io::Interest;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::{Frame, Peer};
use crate::config::get_unix_time_us;

const DATAGRAM_BYTES: usize = 1232;
const COUNTER_BYTES: usize = 4;
const HEADER_BYTES: usize = 8;
const PLAINTEXT_BYTES: usize = DATAGRAM_BYTES - COUNTER_BYTES - MAX_TAG_LEN;
const MAX_RUN_BYTES: usize = 48 * DATAGRAM_BYTES;
const RECEIVE_SLOT_BYTES: usize = 64 << 10;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// tokio fires a timer this long after its deadline.
const TIMER_LATENESS: Duration = Duration::from_millis(1);

#[derive(Clone, Default)]
struct Reassembly {
    next_index: u16,
    message: Vec<u8>,
}

struct Forwarder<'a> {
    peer: &'a Peer,
    socket: UdpSocket,
    socket_state: UdpSocketState,
    key: LessSafeKey,
    next_counter: u32,
    /// By host index: the datagrams of the next segmented send.
    runs: Vec<Vec<u8>>,
    /// By track index.
    reassemblies: Vec<Reassembly>,
}

pub async fn run_transport(
    peer: &Peer,
    batch_interval: Option<Duration>,
    mut frames: mpsc::Receiver<Frame>,
) -> anyhow::Result<()> {
    let mut forwarder = Forwarder::bind(peer)?;
    let mut storage = vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES];
    let mut slots: Vec<_> = storage.chunks_mut(RECEIVE_SLOT_BYTES).map(IoSliceMut::new).collect();
    if let Some(interval) = batch_interval {
        let mut timer = std::pin::pin!(sleep(interval));
        loop {
            tokio::select! {
                Some(frame) = frames.recv() => forwarder.publish_frame(&frame)?,
                () = &mut timer => {}
            }
            timer.as_mut().reset(Instant::now() + interval - TIMER_LATENESS);
            forwarder.drain_socket(&mut slots)?;
            forwarder.flush_runs()?;
        }
    }
    let notifier = tokio::net::UdpSocket::from_std(forwarder.socket.try_clone()?)?;
    loop {
        tokio::select! {
                    Some(frame) = frames.recv() => forwarder.publish_frame(&frame)?,
                    readiness = notifier.readable() => {
                        readiness?;
        // `WouldBlock` clears the readiness.
        let _ = notifier.try_io::<()>(Interest::READABLE, || Err(io::ErrorKind::WouldBlock.into()));
        forwarder.drain_socket(&mut slots)?;
                    }
                }
        forwarder.flush_runs()?;
    }
}

impl<'a> Forwarder<'a> {
    fn bind(peer: &'a Peer) -> anyhow::Result<Self> {
        let socket = UdpSocket::bind(peer.config.media_address)?;
        let socket_state = UdpSocketState::new((&socket).into())?;
        socket_state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        socket_state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            peer,
            socket,
            socket_state,
            key: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[1; 32]).expect("32 bytes")),
            next_counter: 0,
            runs: vec![Vec::new(); peer.config.peer_addresses.len()],
            reassemblies: vec![Reassembly::default(); peer.config.tracks.len()],
        })
    }

    fn publish_frame(&mut self, frame: &Frame) -> anyhow::Result<()> {
        let now_us = get_unix_time_us();
        let epochs = &self.peer.config.epochs;
        let epoch = epochs.partition_point(|epoch| epoch.start_unix_us <= now_us).saturating_sub(1);
        let parts = frame.message.chunks(PLAINTEXT_BYTES - HEADER_BYTES);
        let part_count = parts.len();
        let mut plaintext = Vec::with_capacity(PLAINTEXT_BYTES);
        for (index, part) in parts.enumerate() {
            plaintext.clear();
            for field in [epoch, frame.track as usize, index, part_count] {
                plaintext.put_u16(field.try_into()?);
            }
            plaintext.extend_from_slice(part);
            self.forward_plaintext(epoch, frame.track, &plaintext)?;
        }
        Ok(())
    }

    fn drain_socket(&mut self, slots: &mut [IoSliceMut]) -> anyhow::Result<()> {
        let mut messages = [RecvMeta::default(); BATCH_SIZE];
        loop {
            let count = match self.socket_state.recv((&self.socket).into(), slots, &mut messages) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            for (message, slot) in messages[..count].iter().zip(&mut *slots) {
                for datagram in slot[..message.len].chunks_mut(message.stride.max(1)) {
                    self.handle_datagram(datagram)?;
                }
            }
            if count < BATCH_SIZE {
                return Ok(());
            }
        }
    }

    fn handle_datagram(&mut self, datagram: &mut [u8]) -> anyhow::Result<()> {
        let (counter, ciphertext) = datagram.split_first_chunk_mut().context("short datagram")?;
        let plaintext = &*(self.key.open_in_place(to_nonce(*counter), Aad::empty(), ciphertext))
            .ok()
            .context("a datagram failed authentication")?;
        let mut part = plaintext;
        let [epoch, track, index, part_count] = std::array::from_fn(|_| part.get_u16());
        self.forward_plaintext(epoch.into(), track.into(), plaintext)?;

        let reassembly = &mut self.reassemblies[usize::from(track)];
        if index == 0 {
            let message = Vec::with_capacity(usize::from(part_count) * part.len());
            *reassembly = Reassembly { next_index: 0, message };
        }
        if index == reassembly.next_index {
            reassembly.message.extend_from_slice(part);
            reassembly.next_index += 1;
            if reassembly.next_index == part_count {
                self.peer.deliver_frame(track.into(), std::mem::take(reassembly).message.into());
            }
        }
        Ok(())
    }

    fn forward_plaintext(&mut self, epoch: usize, track: u32, plaintext: &[u8]) -> io::Result<()> {
        for &child in self.peer.config.epochs[epoch].children.get(&track).into_iter().flatten() {
            let counter = self.next_counter.to_be_bytes();
            self.next_counter = self.next_counter.wrapping_add(1);
            let run = &mut self.runs[child as usize];
            run.extend_from_slice(&counter);
            let offset = run.len();
            run.extend_from_slice(plaintext);
            let tag = (self.key)
                .seal_in_place_separate_tag(to_nonce(counter), Aad::empty(), &mut run[offset..])
                .expect("a datagram is below the cipher's length limit");
            run.extend_from_slice(tag.as_ref());
            // Only the last segment of a send may be short.
            if plaintext.len() < PLAINTEXT_BYTES || run.len() >= MAX_RUN_BYTES {
                self.send_run(child as usize)?;
            }
        }
        Ok(())
    }

    fn flush_runs(&mut self) -> io::Result<()> {
        (0..self.runs.len()).try_for_each(|host| self.send_run(host))
    }

    fn send_run(&mut self, host: usize) -> io::Result<()> {
        let run = &mut self.runs[host];
        if !run.is_empty() {
            let transmit = Transmit {
                destination: self.peer.config.peer_addresses[host],
                ecn: None,
                contents: run,
                segment_size: Some(DATAGRAM_BYTES),
                src_ip: None,
            };
            self.socket_state.try_send((&self.socket).into(), &transmit)?;
            run.clear();
        }
        Ok(())
    }
}

fn to_nonce(counter: [u8; COUNTER_BYTES]) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..COUNTER_BYTES].copy_from_slice(&counter);
    Nonce::assume_unique_for_key(nonce)
}
