//! Packet loss on a local cluster's data links. It needs `nft`, and root or a network namespace of
//! one's own.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use ridgeline_config::ClusterNode;

const NEEDS: &str =
    "losing packets needs the program `nft`, and root or a shell from `unshare -rn`";

/// Drops packets until it is dropped. The rules belong to an `nft` process that ends with this
/// one, and the kernel then deletes them.
#[derive(Debug)]
pub struct Loss(Option<Child>);

impl Loss {
    /// Loses this percentage of the packets to and from the nodes' data, HTTP and HTTPS ports.
    pub fn start(nodes: &[ClusterNode], percent: f64) -> Result<Self> {
        ensure!((0.0..=100.0).contains(&percent), "the loss must be from 0 to 100%");
        if percent == 0.0 {
            return Ok(Self(None));
        }
        let ports = nodes.iter().flat_map(|node| [node.udp, node.http, node.https]).flatten();
        let ports: Vec<_> = ports.map(|it| format!("{} . {}", it.ip(), it.port())).collect();
        let (table, ports) = (format!("ridgeline-loss-{}", fastrand::u32(..)), ports.join(", "));
        let drop =
            format!("numgen random mod 1000000 offset 1 <= {} drop", (percent * 1e4).round());
        // On input, since a sender is told of a drop on output, and sends again at once.
        let rules = format!(
            "add table ip {table} {{ flags owner; chain input {{ \
             type filter hook input priority filter; \
             ip saddr . th sport {{ {ports} }} {drop}; ip daddr . th dport {{ {ports} }} {drop}; \
             }}; }}\nlist chains ip\ndescribe meta mark"
        );
        let (output, written) = std::io::pipe()?;
        let mut nft = Command::new("nft");
        nft.arg("-i").stdin(Stdio::piped()).stdout(written.try_clone()?).stderr(written);
        let loss = Self(Some(nft.spawn().context(NEEDS)?));
        std::mem::drop(nft);
        writeln!(
            loss.0.as_ref().and_then(|it| it.stdin.as_ref()).expect("it is piped"),
            "{rules}"
        )?;
        // The last command always answers, which shows that the others have run.
        let lines = BufReader::new(output).lines().map_while(Result::ok);
        let said: Vec<_> = lines.take_while(|line| !line.contains("datatype")).collect();
        match said.iter().find(|line| line.contains("Error")) {
            Some(error) => Err(anyhow::anyhow!("{error}").context(NEEDS)),
            None => Ok(loss),
        }
    }
}

impl Drop for Loss {
    fn drop(&mut self) {
        if let Some(nft) = &mut self.0 {
            let _ = nft.kill().and_then(|()| nft.wait());
        }
    }
}
