# An upgraded node forgot its history mark

In a rolling upgrade from 0.2.1 under load, all 112 nodes logged `ignoring the damaged file .../history`. No request failed, so only the
logs showed it. Until its next heartbeat, such a node could not have revealed a rollback of the metadata.

The upgraded metas add a time to each mark. A node of 0.2.1 keeps that field as an unknown one, and so writes it after the signature.
The new node checked the file by serializing the parsed mark again, which orders the fields by number.

6513e07 checks the bytes as they were stored. `HistoryFileTest.AMarkIsLoadedInAnyOrderOfItsFields` covers it, and an upgrade of
104 nodes in a random order no longer logged the warning.
