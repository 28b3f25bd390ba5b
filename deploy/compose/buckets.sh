#!/bin/sh
# Sets up a MinIO server, which `mc` knows as `store`: a public bucket for the game, a private one for the service's
# records, and a user each for the studio and for the servers. It may be run again.
set -eu
cd "$(dirname "$0")"

mc ready store
mc mb --ignore-existing store/patches store/records
mc anonymous set download store/patches
add_user() {
    mc admin policy create store "$1" "$1-policy.json"
    mc admin user add store "$1" "$2"
    mc admin policy attach store "$1" --user "$1"
}
add_user studio "$STUDIO_SECRET"
add_user server "$SERVER_SECRET"
