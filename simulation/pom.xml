<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.2.0-SNAPSHOT</version></parent>
  <artifactId>shredlog-simulation</artifactId>
  <description>The whole system under the simulator, with faults and promise checks.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-planted-fault</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
