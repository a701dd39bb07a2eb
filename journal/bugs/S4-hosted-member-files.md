# S4: `deploy apply` trusts a hosted member's directory

An independent tester, a model, showed that a member's symbolic link copied an operator's file into three bundles, and that an edited
`node.toml` signed requests to the member's endpoint with another chain's object store credential. The directory was copied whole.

`member/hosting.rs` now builds the configuration from a list of keys, and copies only the files that it names. Each must be a regular
file in the node's directory, and is opened without following a link in any component. The genesis paths, `data_directory` and
`address_overrides` are reset.

By reading, the same trust let a directory name another member's chain, whose replicas hosting would shut out. It must now hold a key of that chain.

Rejected: dropping the member's `object_store` table, because its history may be there. Unless the topology has an object store, a hosted
replica thus still connects to the endpoint that its member chose, with the member's own credential.

Cost: a member whose keys or TLS files are outside the node's directory must move them there.

Test: `links_foreign_paths_and_foreign_keys_of_a_member_are_refused`.
