//! What the loader tells the programs about the running kernel.

/// Stands for the kernel function `bpf_sk_assign_tcp_reqsk` in a call. Its number differs from one
/// kernel to the next, so the loader fills it in.
pub const OPEN_CONNECTION: u32 = 0x7e57_ab1e;

/// Constants that are fixed before the programs are verified.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Constants {
    /// The offset of `tcp_sock.rcv_nxt`.
    pub expected: u32,
    /// The offset of `tcp_sock.snd_una`.
    pub unacknowledged: u32,
    /// The offset of `tcp_sock.snd_nxt`.
    pub sent: u32,
    /// The offset of `tcp_sock.write_seq`. The kernel moves `snd_nxt` only after a segment has left,
    /// so on a short path its acknowledgement can come first.
    pub written: u32,
    /// The offset of `inet_connection_sock.icsk_ca_priv`, where a note may be.
    pub awaited: u32,
    /// That of its seal.
    pub seal: u32,
    /// The offset of `tcp_request_sock.snt_isn`.
    pub first_sent: u32,
    /// The offset of `sock_common.skc_tw_snd_nxt`.
    pub written_when_closed: u32,
    /// The offset of `inet_connection_sock.icsk_accept_queue.qlen`: a listener's open handshakes.
    pub handshakes: u32,
    /// The offset of `sock.sk_max_ack_backlog`: the most that it keeps.
    pub handshakes_max: u32,
    /// If not zero, the clock stands still at this second, so that a test can foresee each verdict.
    pub stopped_clock: u32,
}
