# Commands did not leave a manager that lacked a key

Found by an independent tester of clients and connectors. After one manager had missed a key rotation, commands failed
although another manager worked.

Cause: `ManagerClient.sendRequest` moved on only after status 503, and this error is 500.

Fix: it also moves on after `encryption_key_error` and `io_error`, which depend on the host. If every manager fails that way,
each gets one request.

Test: `ApiServerTest.clientSkipsManagerThatLacksTheEncryptionKey`.
