<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.tallyhook.almanac</groupId><artifactId>almanac</artifactId><version>0.4.0</version></parent>
  <artifactId>almanac-kafka-streams</artifactId>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <!-- bin/test-clients tests it on the real engine. -->
  <dependencies>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-client</artifactId><version>${project.version}</version></dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId><artifactId>kafka-streams</artifactId><version>4.1.2</version><scope>provided</scope>
      <exclusions><exclusion><groupId>org.rocksdb</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
  </dependencies>
</project>
