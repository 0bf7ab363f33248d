//! The options and state of a Linux TCP socket that no library wraps. On other systems it is empty.

#![cfg(target_os = "linux")]
#![expect(unsafe_code, reason = "these are system calls")]

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use libc::{IPPROTO_TCP, SOL_SOCKET, c_int, socklen_t};

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: c_int = 44;
const TCP_RTO_MIN_US: c_int = 45;

/// From `net/tcp_states.h`.
const TCP_ESTABLISHED: u8 = 1;

/// The least that a sender waits, beyond a round trip, before it sends a packet again.
#[derive(Clone, Copy, Debug)]
pub enum RetransmitFloor {
    /// 8 ms, the least that most kernels take. A flood that overflows a relay's receive queue loses
    /// asks and acknowledgements at random, and each such loss can stop a download for this long.
    Short = 8_000,
    /// Linux's default of 200 ms, which outlasts the pauses of wireless links.
    Usual = 200_000,
}

/// Set a short floor before connecting or listening: an open connection takes many round trips to
/// come down to it. A kernel that lacks the option, or has too slow a timer, keeps its default.
pub fn set_retransmit_floor(socket: &impl AsFd, floor: RetransmitFloor) {
    let _ = set(socket, TCP_RTO_MIN_US, floor as c_int);
}

/// For small messages that are seldom followed by more, so that only a time-out repairs their loss.
/// It sets the short floor, and keeps the first six time-outs from doubling while few packets are in
/// flight (`Documentation/networking/tcp-thin.rst`). Under BBR they double all the same.
pub fn retransmit_promptly(socket: &impl AsFd) {
    set_retransmit_floor(socket, RetransmitFloor::Short);
    let _ = set(socket, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
}

/// For a node's sockets, before they connect or listen. However often a packet is lost, it is sent
/// again within a second, the least that Linux takes. Where a flood loses half of all packets, the
/// usual doubling soon outlasts a lease. A peer that stays silent is given up after about 15 s.
pub fn retransmit_every_second(socket: &impl AsFd) {
    let _ = set(socket, TCP_RTO_MAX_MS, 1000);
}

/// The same for an open connection, whose peer is given up only after `patience`.
pub fn retransmit_every_second_for(socket: &impl AsFd, patience: Duration) {
    let millis = patience.as_millis().try_into().unwrap_or(c_int::MAX);
    if set(socket, libc::TCP_USER_TIMEOUT, millis).is_ok() {
        retransmit_every_second(socket);
    }
}

/// Undoes that: time-outs double up to Linux's default of two minutes.
pub fn retransmit_as_usual(socket: &impl AsFd) {
    let _ = set(socket, TCP_RTO_MAX_MS, 120_000);
    let _ = set(socket, libc::TCP_USER_TIMEOUT, 0);
}

/// Sets the largest receive window (`TCP_WINDOW_CLAMP` in tcp(7)).
pub fn set_window_clamp(socket: &impl AsFd, bytes: usize) -> io::Result<()> {
    set(socket, libc::TCP_WINDOW_CLAMP, bytes.try_into().unwrap_or(c_int::MAX))
}

/// The shortest round trip lately, once there is one to trust. A handshake that began with a SYN
/// cookie may measure none. One whose last packet was lost measures the wait for the peer's request.
pub fn round_trip(socket: &impl AsFd) -> Option<Duration> {
    let info = info(socket)?;
    // The SYN is one of the segments without data.
    let has_bare_ack = info.tcpi_segs_in.wrapping_sub(info.tcpi_data_segs_in) > 1;
    let is_measured = info.tcpi_rtt > 0 && (has_bare_ack || info.tcpi_bytes_acked > 0);
    is_measured.then(|| Duration::from_micros(info.tcpi_min_rtt.into()))
}

/// Bytes in the kernel that are unsent, or sent and not acknowledged (`SIOCOUTQ` in tcp(7)).
pub fn unacknowledged(socket: &impl AsFd) -> u64 {
    let mut bytes: c_int = 0;
    // SAFETY: the descriptor is open while `socket` is borrowed, and the call writes one `int`.
    let status = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    if status == 0 { bytes as u64 } else { u64::MAX }
}

/// The packets that were sent again, less those that the peer says it had already.
pub fn losses(socket: &impl AsFd) -> u32 {
    info(socket).map_or(0, |info| losses_in(&info))
}

fn losses_in(info: &libc::tcp_info) -> u32 {
    info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups)
}

/// How a sender stands with its peer's window.
#[derive(Clone, Copy, Debug)]
pub struct Sending {
    /// As [`unacknowledged`] gives it.
    pub outstanding: usize,
    /// How many of those the peer has room for.
    pub window: usize,
    /// As [`losses`] gives them.
    pub losses: u32,
    /// The shortest lately.
    pub round_trip: Duration,
}

/// `None` once either end has begun to close the connection, or before Linux 5.4, which tells no window.
pub fn sending(socket: &impl AsFd) -> Option<Sending> {
    // In this order, an acknowledgement between the two calls cannot make the room seem larger.
    let outstanding = unacknowledged(socket).try_into().ok()?;
    let (info, length) = info_and_length(socket)?;
    let has_window = length > std::mem::offset_of!(libc::tcp_info, tcpi_snd_wnd);
    (has_window && info.tcpi_state == TCP_ESTABLISHED).then(|| Sending {
        outstanding,
        window: info.tcpi_snd_wnd as usize,
        losses: losses_in(&info),
        round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
    })
}

/// Lets the receive window grow to `bytes` at once, or to half of the most in `net.ipv4.tcp_rmem`. It takes
/// no memory until bytes wait. Setting the buffer would end autotuning, but the kernel also makes room for a
/// low-water mark (`tcp_set_rcvlowat`).
pub fn make_room_to_receive(socket: &impl AsFd, bytes: usize) -> io::Result<()> {
    set_at(socket, SOL_SOCKET, libc::SO_RCVLOWAT, bytes.try_into().unwrap_or(c_int::MAX))?;
    set_at(socket, SOL_SOCKET, libc::SO_RCVLOWAT, 1)
}

/// Bytes that the peer has acknowledged since the connection began.
pub fn acknowledged(socket: &impl AsFd) -> u64 {
    info(socket).map_or(0, |info| info.tcpi_bytes_acked)
}

/// How far a connection's sending has got. What has arrived behind a lost packet counts as delivered.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    /// Bytes that are unsent or on their way.
    pub outstanding: u64,
    /// Bytes since the connection began.
    pub delivered: u64,
    /// The shortest lately.
    pub round_trip: Duration,
}

/// `None` once either end has begun to close the connection.
pub fn flow(socket: &impl AsFd) -> Option<Flow> {
    let info = info(socket).filter(|info| info.tcpi_state == TCP_ESTABLISHED)?;
    let out_of_order = u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss);
    Some(Flow {
        outstanding: unacknowledged(socket).saturating_sub(out_of_order),
        delivered: info.tcpi_bytes_acked + out_of_order,
        round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
    })
}

fn set(socket: &impl AsFd, option: c_int, value: c_int) -> io::Result<()> {
    set_at(socket, IPPROTO_TCP, option, value)
}

fn set_at(socket: &impl AsFd, level: c_int, option: c_int, value: c_int) -> io::Result<()> {
    let (socket, length) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as socklen_t);
    // SAFETY: the kernel reads `length` bytes, which is the size of `value`.
    let status =
        unsafe { libc::setsockopt(socket, level, option, (&raw const value).cast(), length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn info(socket: &impl AsFd) -> Option<libc::tcp_info> {
    Some(info_and_length(socket)?.0)
}

/// An older kernel fills in only the front.
fn info_and_length(socket: &impl AsFd) -> Option<(libc::tcp_info, usize)> {
    // SAFETY: the struct holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as socklen_t);
    let into = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    let status =
        unsafe { libc::getsockopt(socket, IPPROTO_TCP, libc::TCP_INFO, into, &raw mut length) };
    (status == 0).then_some((info, length as usize))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_handshake_that_a_late_request_completes_is_no_measure_of_the_path() {
        for is_ack_dropped in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            set(&listener, libc::TCP_DEFER_ACCEPT, if is_ack_dropped { 60 } else { 0 }).unwrap();
            let mut player = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            player.write_all(b"request").unwrap();
            assert!(round_trip(&player).is_some());
            assert_eq!(round_trip(&listener.accept().unwrap().0).is_none(), is_ack_dropped);
        }
    }

    #[test]
    fn a_receiver_that_has_made_room_takes_far_more_unread_and_is_still_woken_by_one_byte() {
        let taken = |has_room| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut child = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut parent = listener.accept().unwrap().0;
            if has_room {
                make_room_to_receive(&child, 2 << 20).unwrap();
            }
            parent.write_all(&[7]).unwrap();
            assert_eq!(child.read(&mut [0; 100]).unwrap(), 1);
            parent.set_nonblocking(true).unwrap();
            loop {
                let _ = parent.write(&[7; 1 << 16]);
                let Sending { outstanding, window, .. } = sending(&parent).unwrap();
                if window == 0 && outstanding > 0 {
                    return acknowledged(&parent);
                }
            }
        };
        assert!(taken(true) > (2 * taken(false)).max(1 << 20));
    }

    #[test]
    fn an_accepted_connection_retransmits_every_second_if_the_kernel_can() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let is_known = set(&listener, TCP_RTO_MAX_MS, 120_000).is_ok();
        retransmit_every_second(&listener);
        let _child = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = listener.accept().unwrap().0;
        let (mut most, mut length): (c_int, socklen_t) = (0, 4);
        let (socket, into) = (accepted.as_raw_fd(), (&raw mut most).cast());
        // SAFETY: the kernel writes at most `length` bytes, which is the size of `most`.
        unsafe { libc::getsockopt(socket, IPPROTO_TCP, TCP_RTO_MAX_MS, into, &raw mut length) };
        assert_eq!(most, if is_known { 1000 } else { 0 });
    }

    #[test]
    fn a_silent_peer_is_tried_every_second_and_outlasts_the_kernel_s_count_of_tries() {
        const TRIES_BY_DEFAULT: u8 = 15;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        if set(&listener, TCP_RTO_MAX_MS, 120_000).is_err() {
            return;
        }
        set_retransmit_floor(&listener, RetransmitFloor::Short);
        let player = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut edge = listener.accept().unwrap().0;
        // The player's kernel now drops all that it is sent.
        let (hops, level) = (255 as c_int, libc::IPPROTO_IP);
        // SAFETY: the kernel reads four bytes, which is the size of `hops`.
        unsafe {
            libc::setsockopt(
                player.as_raw_fd(),
                level,
                libc::IP_MINTTL,
                (&raw const hops).cast(),
                4,
            )
        };
        retransmit_every_second_for(&edge, Duration::from_secs(600));
        edge.write_all(b"content").unwrap();
        loop {
            std::thread::sleep(Duration::from_millis(100));
            let info = info(&edge).unwrap();
            assert!(info.tcpi_state == TCP_ESTABLISHED && info.tcpi_rto <= 1_000_000);
            if info.tcpi_retransmits > TRIES_BY_DEFAULT + 8 {
                break;
            }
        }
    }

    #[test]
    fn an_accepted_connection_has_its_listeners_floor_if_the_kernel_takes_one() {
        // An address of its own: the kernel starts from the round trip that it remembers for a pair.
        let listener = TcpListener::bind("127.84.67.80:0").unwrap();
        let is_taken = set(&listener, TCP_RTO_MIN_US, RetransmitFloor::Short as c_int).is_ok();
        let _player = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let info = info(&listener.accept().unwrap().0).unwrap();
        // After the handshake, the time-out is a round trip plus the larger of the floor and two more.
        let floor = if is_taken { RetransmitFloor::Short } else { RetransmitFloor::Usual } as u32;
        let tick = 10_000;
        assert!((floor..=floor + 3 * info.tcpi_rtt + tick).contains(&info.tcpi_rto));
    }
}
