//! Trying a node's settings on this host, for `node --check`.
//!
//! It creates nothing and takes no lock or port. The node may be running, and a file that root's check
//! had made would be closed to the service.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, UdpSocket};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nix::net::if_::if_nametoindex;
use nix::unistd::{AccessFlags, access};
use ridgeline_proof::{Label, Member, Name, Role};

use crate::{NodeFile, data_dir};

impl NodeFile {
    /// Does [`NodeFile::check`], and fails too for what would stop a start on this host. It warns of
    /// settings that would have no effect.
    pub fn try_on_this_host(&self) -> Result<Member> {
        let member = self.check()?;
        let identity = self.identity()?;
        try_data_dir(&self.node.data_dir)?;
        data_dir::check_owner(&self.node.data_dir, identity.anchor(), &member.id)?;
        if let Some(log) = self.serve.access_log.as_ref().filter(|_| member.role == Role::Edge) {
            try_log(log, &self.node.data_dir)
                .with_context(|| format!("cannot write the access log {}", log.display()))?;
        }

        // Any other listed address that is not this host's is taken for a gateway's.
        let addresses = &member.addresses;
        let own_admin = Some(addresses.admin.ip()).filter(|admin| *admin != addresses.control.ip());
        let admin = self.node.admin_bind.or(own_admin);
        for address in [self.node.bind, admin, identity.second_listen_host()].into_iter().flatten()
        {
            try_address(address).with_context(|| format!("cannot listen on {address}"))?;
        }

        if member.role != Role::Registry && self.sets_memory() {
            let bytes = self.relay.memory_mib.saturating_mul(1 << 20);
            ridgeline_relay::Cache::new(bytes, Default::default())
                .context("cannot reserve `relay.memory_mib`")?;
        }
        for name in
            self.filter.interfaces.iter().filter(|name| if_nametoindex(name.as_str()).is_err())
        {
            tracing::warn!(
                "filter.interfaces names {name:?}, which this host lacks, so there is no XDP"
            );
        }
        for prefix in self.relay.prewarm.iter().filter(|prefix| !can_start_a_name(prefix)) {
            tracing::warn!(
                "relay.prewarm has {prefix:?}, which no name is under. Names start with /"
            );
        }
        if let Some(dscp) = self.relay.parent_dscp {
            tracing::warn!(
                "relay.parent_dscp has no effect until each parent's host has \
                 net.ipv4.tcp_reflect_tos = 1, and this card has a rule for each parent, such as \
                 `tc filter add dev CARD ingress protocol ip flower skip_sw src_ip PARENT {} \
                 action skbedit queue_mapping QUEUE`. See \"A queue for parents\" in docs/guides/floods.md",
                dscp.as_flower_match()
            );
        }
        Ok(member)
    }
}

/// A folder that is missing is made at the start, by the node or by its service manager.
fn try_data_dir(folder: &Path) -> Result<()> {
    let cannot = || format!("cannot write in {}", folder.display());
    match folder.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let above = folder.ancestors().find(|above| above.exists()).unwrap_or(Path::new("."));
            if let Err(error) = may_write(above) {
                tracing::warn!(
                    "{} is missing, and this user cannot make it: {error}",
                    folder.display()
                );
            }
            Ok(())
        }
        found => {
            ensure!(found.with_context(cannot)?.is_dir(), "{}: it is not a folder", cannot());
            may_write(folder).with_context(cannot)
        }
    }
}

fn try_log(log: &Path, data_dir: &Path) -> io::Result<()> {
    let folder = ridgeline_durable::folder_of(log);
    match log.metadata() {
        Ok(found) if found.is_dir() => Err(ErrorKind::IsADirectory.into()),
        Ok(_) => may_write(log),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        Err(_) if !folder.exists() && data_dir.starts_with(folder) => Ok(()),
        Err(_) => may_write(folder),
    }
}

fn may_write(path: &Path) -> io::Result<()> {
    Ok(access(path, AccessFlags::W_OK)?)
}

fn try_address(address: IpAddr) -> io::Result<()> {
    UdpSocket::bind((address, 0)).map(drop)
}

fn can_start_a_name(prefix: &str) -> bool {
    let prefix = prefix.trim_end_matches('/');
    let is_publisher = prefix.strip_prefix('/').is_some_and(|rest| rest.parse::<Label>().is_ok());
    prefix.is_empty() || is_publisher || prefix.parse::<Name>().is_ok()
}
