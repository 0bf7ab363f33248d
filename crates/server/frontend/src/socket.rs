//! The options of listening and accepted sockets.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::Duration;

use ridgeline_tcp::{
    RetransmitFloor, retransmit_every_second, round_trip, set_retransmit_floor, set_window_clamp,
};
use socket2::{Domain, SockRef, Socket, Type};

use crate::congestion;
use crate::limits::{
    CONNECTIONS_MAX, INPUT_BYTES, LONG_PATH, LONG_PATH_SEND_BYTES, RECEIVE_BYTES, UNSENT_BYTES,
};

/// Accepted sockets inherit the listener's options, which saves several calls for each.
pub(crate) fn listen(address: SocketAddr, is_edge: bool) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(UNSENT_BYTES.start as u32)?;
    if is_edge {
        socket.set_recv_buffer_size(INPUT_BYTES)?;
    }
    // Closing resets unless `Connection` says otherwise. So even a killed process leaves no
    // bytes in the kernel for a slow reader to collect after a revocation.
    socket.set_linger(Some(Duration::ZERO))?;
    congestion::choose_for_listener(&socket);
    // A player may hold back an acknowledgement for longer than the short floor. A child does not.
    if !is_edge {
        set_retransmit_floor(&socket, RetransmitFloor::Short);
        retransmit_every_second(&socket);
    }
    socket.bind(&address.into())?;
    socket.listen(CONNECTIONS_MAX as i32)?;
    Ok(socket.into())
}

/// Gives an established player room for more asks. A kernel may keep the window within the buffer
/// that the connection began with, unless it is told otherwise.
pub(crate) fn widen_window(socket: &impl AsFd) -> io::Result<()> {
    SockRef::from(socket).set_recv_buffer_size(RECEIVE_BYTES)?;
    set_window_clamp(socket, RECEIVE_BYTES)
}

/// Suits a connection to the length of its path, and gives its round trip, if that is known yet.
pub(crate) fn fit_to_path(socket: &impl AsFd, is_edge: bool) -> Option<Duration> {
    let round_trip = round_trip(socket)?;
    let has_control = !is_edge && congestion::choose_for_child(socket);
    if round_trip >= LONG_PATH {
        if !has_control {
            congestion::choose_for_long_path(socket);
        }
        set_retransmit_floor(socket, RetransmitFloor::Usual);
        if *LARGER_BY_HAND {
            let _ = SockRef::from(socket).set_send_buffer_size(LONG_PATH_SEND_BYTES);
        }
    }
    Some(round_trip)
}

/// Whether setting the send buffer gives more than autotuning would. Setting it turns autotuning off,
/// and is capped by `net.core.wmem_max`, which is small on many systems.
static LARGER_BY_HAND: LazyLock<bool> = LazyLock::new(|| {
    let compare = || {
        let probe = Socket::new(Domain::IPV4, Type::STREAM, None).ok()?;
        probe.set_send_buffer_size(LONG_PATH_SEND_BYTES).ok()?;
        let sizes = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_wmem").ok()?;
        let automatic: usize = sizes.split_whitespace().last()?.parse().ok()?;
        Some(probe.send_buffer_size().ok()? > automatic)
    };
    compare().unwrap_or(false)
});

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn an_edge_outwaits_a_near_players_delayed_acknowledgement() {
        let listener = listen("127.0.0.1:0".parse().unwrap(), true).unwrap();
        listener.set_nonblocking(false).unwrap();
        let player = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = listener.accept().unwrap().0;
        fit_to_path(&accepted, true);
        let [own, peer] = [&accepted, &player].map(|end| end.local_addr().unwrap().port());
        let ends = format!("0100007F:{own:04X} 0100007F:{peer:04X}");
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let row = table.lines().find(|row| row.contains(&ends)).unwrap();
        // The retransmission time-out, in hundredths of a second.
        let time_out: u32 = row.split_whitespace().nth(12).unwrap().parse().unwrap();
        assert!(time_out >= 20, "{row}");
    }
}
