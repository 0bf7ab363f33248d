//! A running `ridgeline cache`, and a client of it that checks nothing.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use bytes::BytesMut;
use ridgeline_client::Config;
use ridgeline_proof::Name;
use ridgeline_ticket::{Challenge, Held};
use ridgeline_wire::frame::{Kind, Request, decode_frame, encode_hello};
use ridgeline_wire::{Ask, Refusal, Span, Voucher};
use rustix::process::{Pid, Signal, kill_process};
use socket2::{Domain, Socket, Type};

use super::Overlay;

/// It is killed when this is dropped. On loopback it neither hears nor sends any broadcast.
pub struct Cache {
    process: Child,
    pub address: SocketAddr,
    admin: SocketAddr,
    dir: PathBuf,
}

impl Cache {
    pub fn start(overlay: &Overlay) -> Self {
        Self::start_with(overlay, "127.0.0.1:0", "")
    }

    /// The same, with these lab switches.
    pub fn start_with(overlay: &Overlay, listen: &str, switches: &str) -> Self {
        let mut command = overlay.command();
        command.env("RIDGELINE_LAB", switches);
        Self::start_by(command, overlay, listen)
    }

    /// The same, with a `command` that runs the program.
    pub fn start_by(mut command: Command, overlay: &Overlay, listen: &str) -> Self {
        if !overlay.path("cafe").exists() {
            overlay.line("overlay export launcher cafe").succeeds();
        }
        command.current_dir(overlay.path(""));
        command.env("XDG_CACHE_HOME", overlay.path("cafe"));
        command.args("cache --json --config cafe/ridgeline.toml --dir kept".split(' '));
        command.args(["--admin", "127.0.0.1:0", "--listen", listen]);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        let ready: serde_json::Value = serde_json::from_str(&line).unwrap();
        let address = |key: &str| ready[key].as_str().expect(&line).parse().unwrap();
        Self {
            process,
            address: address("listen"),
            admin: address("admin"),
            dir: overlay.path("kept"),
        }
    }

    /// The settings of a launcher that uses it.
    pub fn launcher(&self, overlay: &Overlay) -> Config {
        let mut config = Config::load(overlay.config_path()).unwrap();
        config.caches = vec![self.address.to_string().parse().unwrap()];
        config
    }

    pub fn metric(&self, name: &str) -> u64 {
        ridgeline_watch::probe::metrics(self.admin).unwrap().sum(name) as u64
    }

    /// The room that its content takes on the disk.
    pub fn stored_bytes(&self) -> u64 {
        use std::os::unix::fs::MetadataExt;
        let files = std::fs::read_dir(self.dir.join("cache")).unwrap().flatten();
        files.filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// Stops it in good order.
    pub fn stop(mut self) {
        self.signal(Signal::TERM);
        assert!(self.process.wait().unwrap().success());
    }

    /// Asks for a name's first segment.
    pub fn ask(&self, name: &str) -> Result<Vec<u8>, Refusal> {
        RawLink::open([127, 0, 0, 1], self.address, b"").first_segment(name)
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// A connection to a data port.
pub struct RawLink {
    stream: TcpStream,
    input: BytesMut,
}

/// `source` is an address on loopback.
pub fn connect_from(source: [u8; 4], to: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((source, 0)).into())?;
    socket.connect(&to.into())?;
    Ok(socket.into())
}

impl RawLink {
    pub fn open(source: [u8; 4], to: SocketAddr, credential: &[u8]) -> Self {
        let mut stream = connect_from(source, to).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut hello = Vec::new();
        encode_hello(credential, &mut hello);
        stream.write_all(&hello).unwrap();
        Self { stream, input: BytesMut::new() }
    }

    pub fn first_segment(&mut self, name: &str) -> Result<Vec<u8>, Refusal> {
        self.ask(Ask::Run { name: name.parse::<Name>().unwrap().id(), span: Span::starting(0..1) })
    }

    /// The same in a session that has proved `ticket` for `challenge`.
    pub fn vouched_segment(
        &mut self,
        name: &str,
        ticket: &Held,
        challenge: Challenge,
    ) -> Result<Vec<u8>, Refusal> {
        let (name, span) = (name.parse::<Name>().unwrap().id(), Span::starting(0..1));
        let voucher = Voucher::for_span(&ticket.voucher_key(challenge).unwrap(), name, span);
        self.ask(Ask::VouchedRun { name, span, voucher })
    }

    pub fn challenge(&mut self) -> Result<Challenge, Refusal> {
        Ok(Challenge::decode(&self.ask(Ask::StrictChallenge)?).unwrap())
    }

    /// Asks for the first segments of these names, and waits for no answer.
    pub fn ask_blindly(&mut self, names: impl Iterator<Item = String>) {
        let mut requests = Vec::new();
        for (id, name) in (2..).zip(names) {
            let name = name.parse::<Name>().unwrap().id();
            Request::Ask(id, Ask::Run { name, span: Span::starting(0..1) }).encode(&mut requests);
        }
        // The door may have closed it already.
        let _ = self.stream.write_all(&requests);
    }

    /// The body of the answer's last frame.
    pub fn ask(&mut self, ask: Ask) -> Result<Vec<u8>, Refusal> {
        let mut request = Vec::new();
        Request::Ask(1, ask).encode(&mut request);
        self.stream.write_all(&request).or(Err(Refusal::Unavailable))?;
        loop {
            while let Some((header, body)) = decode_frame(&mut self.input).unwrap() {
                match header.kind {
                    Kind::Refused(why) => return Err(why),
                    _ if header.last => return Ok(body.to_vec()),
                    _ => {}
                }
            }
            let mut buffer = [0; 4096];
            match self.stream.read(&mut buffer) {
                Ok(length @ 1..) => self.input.extend_from_slice(&buffer[..length]),
                _ => return Err(Refusal::Unavailable),
            }
        }
    }
}
