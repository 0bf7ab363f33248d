//! The filter that needs no privilege: a UDP socket on the data port that takes nothing.
//!
//! Without it, the kernel would answer datagrams with ICMP errors, and the node could not count them.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use parking_lot::Mutex;
use socket2::{Domain, SockFilter, Socket, Type};

#[derive(Debug)]
pub(crate) struct Sink {
    pub socket: Socket,
    dropped: Mutex<DropCount>,
}

impl Sink {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.attach_filter(&[SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)])?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        // A node's next process binds it while the last one drains.
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        Ok(Self { socket, dropped: Mutex::default() })
    }

    pub fn dropped(&self) -> u64 {
        self.dropped.lock().read(&self.socket)
    }
}

/// The datagrams that a socket has dropped, by its filter or for want of room.
#[derive(Debug, Default)]
pub struct DropCount(u64);

impl DropCount {
    /// The count so far. The kernel counts in 32 bits, so this must be called at least once in every
    /// 4 billion.
    pub fn read(&mut self, socket: &impl AsRawFd) -> u64 {
        self.0 = widen(self.0, Self::in_kernel(socket).unwrap_or(self.0 as u32));
        self.0
    }

    #[expect(unsafe_code, reason = "no socket library wraps SO_MEMINFO")]
    fn in_kernel(socket: &impl AsRawFd) -> Option<u32> {
        let mut info = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&info) as libc::socklen_t;
        let (socket, into) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
        // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
        let status = unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, into, &mut length)
        };
        (status == 0).then_some(info[libc::SK_MEMINFO_DROPS as usize])
    }
}

/// The first count from `before` onwards whose low 32 bits are `low`.
fn widen(before: u64, low: u32) -> u64 {
    before + u64::from(low.wrapping_sub(before as u32))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn datagrams_are_dropped_and_counted() {
        let sink = Sink::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = sink.socket.local_addr().unwrap().as_socket().unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        for _ in 0..10 {
            sender.send_to(b"junk", address).unwrap();
        }
        let started = std::time::Instant::now();
        while sink.dropped() != 10 {
            assert!(started.elapsed().as_secs() < 10, "counted {}", sink.dropped());
        }
    }

    #[test]
    fn the_count_goes_on_past_32_bits() {
        assert_eq!(widen(u64::from(u32::MAX) - 1, 3), (1 << 32) + 3);
        assert_eq!(widen(5 << 32 | 9, 9), 5 << 32 | 9);
    }
}
