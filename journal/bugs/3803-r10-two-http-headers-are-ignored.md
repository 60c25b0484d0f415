# R10: The API ignores `Expect: 100-continue` and `Connection: close`

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

A client that expects `100 Continue` gets none, and waits until its own timeout before it sends the body. After `Connection: close`, the server goes on answering, and closes only after 60 idle seconds. A client that reads to the end waits that long.

`Session::read()` in `https_server.cc` parses a whole request at once. `serve()` never closes first, because closing would drop an answer that is still being sent.

## A fix to try

Answer 100 once the header is parsed. Give a connection a way to close after its last byte.

## Test

`http_headers_test` has one for each header. They have no control, since the header is all that they are about.
