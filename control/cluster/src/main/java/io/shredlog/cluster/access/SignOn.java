package io.shredlog.cluster.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the command and the console get an operator's ID token from an issuer. Anyone may see it.
 *
 * @param ca the authority of the issuer's HTTPS certificate, in PEM, if that is a private one
 * @param authorizationUrl where a browser goes, for the console
 * @param deviceUrl where the command asks for a code, as in RFC 8628
 */
public record SignOn(
    String issuer,
    String clientId,
    List<String> scopes,
    @Nullable String ca,
    String tokenUrl,
    @Nullable String authorizationUrl,
    @Nullable String deviceUrl) {
  /** The admin API's operation that lists them. It needs no token. */
  public static final String PATH = "sign-on";
}
