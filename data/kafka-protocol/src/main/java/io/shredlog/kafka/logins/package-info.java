/** Logins by the certificates and tokens of outside issuers. */
package io.shredlog.kafka.logins;
