# Why the client of etcd does not use libcurl

`src/directory/http_*` and `src/base/resolver.*` are 585 lines that libcurl could replace. The conditions were that it passes `hostile_test.cc`, and that no client starts more slowly.

Only the second was tried, with Debian 12's libcurl 7.88.1. Each figure is the processor time of one start, as the mean of 40, in three alternating rounds on a crowded host.

| program | lines of `ldd` | ms |
| --- | --- | --- |
| empty, linked with OpenSSL | 5 | 3.5, 3.6, 3.8 |
| makes one handle of libcurl | 33 | 10.0, 10.0, 10.4 |
| `farlist --version` | | 8.9, 9.1, 9.7 |

So every process would pay up to 6 ms more, two thirds of its start today, even one that never meets etcd. Loading libcurl only on demand would spare those, but not the clients of a deployment. It was not ported.

The six fields that open the settings, and make farlist 0.1.0 fail, stay too: 0.2.0 reads the versions only behind them, and could not otherwise name the mismatch. The optional fields of the records have not been looked at.
