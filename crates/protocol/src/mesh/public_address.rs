//! A seeder that reaches an origin over a private network says where players can reach it.
//!
//! The origin sees only its private address. It believes the claim from nobody on the internet.

use std::net::SocketAddr;

use super::Mesh;
use super::gossip::Scope;
use crate::context::Context;
use crate::wire::Message;
use crate::{LinkId, Role};

impl Mesh {
    pub(crate) fn set_own_address(&mut self, address: SocketAddr) {
        self.public_address = Some(address).filter(|&it| Scope::of(it) == Scope::Public);
    }

    pub(super) fn tell_public_address(&self, cx: &mut Context, id: LinkId) {
        let is_needed = cx.role == Role::Seeder && self.is_private_link_to(id, Role::Origin);
        if let Some(address) = self.public_address.filter(|_| is_needed) {
            cx.send(id, Message::PublicAddress(address));
        }
    }

    pub(crate) fn heard_public_address(&mut self, id: LinkId, address: SocketAddr) {
        if self.is_private_link_to(id, Role::Seeder) && Scope::of(address) == Scope::Public {
            self.directory.set_public_address(&self.links[&id].peer, address);
        }
    }

    fn is_private_link_to(&self, id: LinkId, role: Role) -> bool {
        let link = self.links.get(&id).filter(|it| it.role == Some(role));
        link.and_then(|it| it.address.direct).is_some_and(|it| Scope::of(it) < Scope::Public)
    }
}
