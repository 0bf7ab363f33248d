//! A child whose kernel loses some of what its parent sends.

use std::net::{SocketAddr, TcpStream};
use std::time::Instant;

use ridgeline_frontend::HttpSettings;
use ridgeline_proof::Role;
use ridgeline_wire::frame::{ALIVE_EVERY, Header, Kind, Request};
use socket2::{Domain, SockFilter, Socket, Type};

use crate::asks::{Asker, run};
use crate::harness::{Edge, PATIENCE, identity};

/// A connection with Ethernet's packets, of which one in eight is dropped as it arrives.
fn dial_lossy(address: SocketAddr, buffer: usize) -> TcpStream {
    // From `linux/filter.h`.
    const LOAD_WORD: u16 = 0x20;
    const JUMP_IF_ANY_BIT: u16 = 0x45;
    const RETURN: u16 = 0x06;
    const RANDOM: u32 = (-0x1000_i32 + 56).cast_unsigned();
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(buffer).unwrap();
    socket.set_tcp_mss(1400).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.connect(&address.into()).unwrap();
    let program = [
        SockFilter::new(LOAD_WORD, 0, 0, RANDOM),
        SockFilter::new(JUMP_IF_ANY_BIT, 0, 1, 7),
        SockFilter::new(RETURN, 0, 0, u32::MAX),
        SockFilter::new(RETURN, 0, 0, 0),
    ];
    socket.attach_filter(&program).unwrap();
    socket.into()
}

/// The smaller window is less than the room that is left for chasers.
#[test]
fn it_gets_every_byte_with_chasers_between_the_frames_whatever_its_window() {
    let core = Edge::start_as(Role::Core, "127.0.0.1:0", &HttpSettings::default());
    let bytes = core.publish("/studio/patch", 100_000);
    let credential =
        ridgeline_relay::credential(&identity("child", Role::Edge), core.relay.member());
    for buffer in [12 << 10, 1 << 20] {
        let (began, mut signs_of_life) = (Instant::now(), 0);
        let stream = dial_lossy(core.frontend.ports().data, buffer);
        let mut child = Asker::over(stream, &credential, &[]);
        // A parent that chases nothing sends a greeting, heartbeats, and a sign while it is quiet.
        let usual_max = || 5 + 2 * began.elapsed().as_millis() / ALIVE_EVERY.as_millis();
        for id in 1.. {
            let (mut ask, mut received) = (Vec::new(), Vec::<u8>::new());
            Request::Ask(id, run("/studio/patch", 0..64)).encode(&mut ask);
            child.client.write(&ask);
            while received.len() < bytes.len() {
                let (header, body) = child.frame();
                signs_of_life += u128::from(header == Header::ALIVE);
                received.extend(body.iter().filter(|_| header.kind == Kind::Data));
            }
            assert!(received == bytes);
            if id >= 5 && signs_of_life > usual_max() {
                break;
            }
            assert!(began.elapsed() < 4 * PATIENCE, "{signs_of_life} signs of life");
        }
    }
}
